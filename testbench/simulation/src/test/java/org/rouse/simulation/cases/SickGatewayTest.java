package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Named.named;

import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.rouse.messages.proto.FromGateway;
import org.rouse.platform.mesh.Mesh;
import org.rouse.record.DeviceLine;
import org.rouse.simulation.soak.Ailment;

/** slow-gateway-keeps-its-cell, lossy-radio-link-keeps-its-cell */
class SickGatewayTest {
    private static final String SPARE = "a/spare";
    private static final List<String> COORDINATORS = List.of("coordinator-1", "coordinator-2", "coordinator-3");
    private static final String ON_BACKUP = "backup " + Stage.CELL;
    private static final String SLOW = "slow-gateway " + Stage.CELL;
    private static final String NO_BACKUP = "no-backup " + Stage.CELL;
    private static final int ROOMS = 20;
    private static final long EVERY_MS = 4_000;
    private static final long FROM_MS = 10_000;
    private static final long UNTIL_MS = 60_000;
    private static final int END_S = 85;

    @TempDir
    Path folder;

    static Stream<Named<Ailment>> grave() {
        return Stream.of(
                named("1 s each way", Ailment.slowLink(1_000, 1_000)),
                named("300 ms each way", Ailment.slowLink(300, 300)),
                named("500 ms up", Ailment.slowLink(500, 0)),
                named("500 ms down", Ailment.slowLink(0, 500)),
                named("frozen 300 ms in 400", Ailment.stutter(300, 400)),
                named("radio link loses 30%", Ailment.badRadioLink(0, 0.3, 1)),
                named("radio link loses 10%", Ailment.badRadioLink(0, 0.1, 2)),
                named("radio link takes 300 ms", Ailment.badRadioLink(300, 0, 3)));
    }

    static Stream<Named<Ailment>> ailments() {
        return Stream.concat(
                grave(),
                Stream.of(
                        named("60 ms each way", Ailment.slowLink(60, 60)),
                        named("frozen 150 ms in 200", Ailment.stutter(150, 200)),
                        named("frozen 1 s in 3", Ailment.stutter(1_000, 3_000)),
                        named("radio link loses 3%", Ailment.badRadioLink(0, 0.03, 4)),
                        named("radio link takes 60 ms", Ailment.badRadioLink(60, 0, 5))));
    }

    @ParameterizedTest
    @MethodSource("ailments")
    void theBackupServesWithinFiveSecondsAndUntilTheGatewayIsWell(Ailment ailment) {
        Stage stage = afflict(busyCell().withBackup(SPARE), Stage.CELL, ailment);
        List<CompletableFuture<List<String>>> during = eachSecond(stage, FROM_MS + 5_000, UNTIL_MS);
        CompletableFuture<List<String>> after = stage.alarmsAt(UNTIL_MS + 8_000);
        Played played = stage.play(END_S);

        assertThat(slowestMs(played, FROM_MS + 5_000)).isLessThan(500);
        assertThat(during).allSatisfy(alarms -> assertThat(alarms.join()).contains(ON_BACKUP));
        assertThat(after.join()).doesNotContain(ON_BACKUP, SLOW, NO_BACKUP);
    }

    @ParameterizedTest
    @MethodSource("grave")
    void aCellAtRestMovesBeforeAFiringNeedsIt(Ailment ailment) {
        Stage stage = afflict(new Stage(folder).withBackup(SPARE).actuators("a/fan"), Stage.CELL, ailment);
        List<CompletableFuture<List<String>>> during = eachSecond(stage, FROM_MS + 10_000, UNTIL_MS);
        stage.play(END_S);

        assertThat(during).allSatisfy(alarms -> assertThat(alarms.join()).contains(ON_BACKUP));
    }

    @ParameterizedTest
    @MethodSource("grave")
    void withNoBackupItHasAnAlarmUntilItIsWell(Ailment ailment) {
        Stage stage = afflict(busyCell(), Stage.CELL, ailment);
        List<CompletableFuture<List<String>>> during = eachSecond(stage, FROM_MS + 15_000, UNTIL_MS);
        CompletableFuture<List<String>> after = stage.alarmsAt(UNTIL_MS + 15_000);
        stage.playUnjudged(END_S);

        assertThat(during).allSatisfy(alarms -> assertThat(alarms.join()).contains(SLOW));
        assertThat(after.join()).doesNotContain(SLOW);
    }

    @ParameterizedTest
    @MethodSource("grave")
    void aSickBackupIsNoSpareAndIsNotGivenTheCell(Ailment ailment) {
        Stage stage = afflict(busyCell().withBackup(SPARE), SPARE, ailment);
        List<CompletableFuture<List<String>>> during = eachSecond(stage, FROM_MS, UNTIL_MS);
        CompletableFuture<List<String>> after = stage.alarmsAt(UNTIL_MS + 24_000);
        Played played = stage.play(END_S);

        assertThat(slowestMs(played, 0)).isLessThan(500);
        assertThat(during).allSatisfy(alarms -> assertThat(alarms.join()).doesNotContain(ON_BACKUP));
        assertThat(during.get(during.size() - 1).join()).contains(NO_BACKUP);
        assertThat(after.join()).doesNotContain(NO_BACKUP);
    }

    @ParameterizedTest
    @MethodSource("grave")
    void ofTwoSickGatewaysTheBetterServes(Ailment ailment) {
        Stage stage = afflict(busyCell().withBackup(SPARE), Stage.CELL, ailment);
        afflict(stage, SPARE, Ailment.slowLink(2_000, 2_000));
        List<CompletableFuture<List<String>>> during = eachSecond(stage, FROM_MS + 20_000, UNTIL_MS);
        stage.playUnjudged(END_S);

        assertThat(during)
                .allSatisfy(alarms ->
                        assertThat(alarms.join()).contains(SLOW, NO_BACKUP).doesNotContain(ON_BACKUP));
    }

    @Test
    void aBackupThatIsLessSickTakesOverAndHasTheAlarm() {
        Stage stage = afflict(busyCell().withBackup(SPARE), Stage.CELL, Ailment.slowLink(1_000, 1_000));
        afflict(stage, SPARE, Ailment.slowLink(200, 200));
        List<CompletableFuture<List<String>>> during = eachSecond(stage, FROM_MS + 15_000, UNTIL_MS);
        stage.playUnjudged(END_S);

        assertThat(during).allSatisfy(alarms -> assertThat(alarms.join()).contains(SLOW, ON_BACKUP));
    }

    @Test
    void aGatewayThatHearsNothingLosesItsCell() {
        Stage stage = busyCell().withBackup(SPARE).at(FROM_MS, campus -> {
            COORDINATORS.forEach(node -> campus.network().cut(node, Stage.CELL, true));
        });

        assertThat(slowestMs(stage.playUnjudged(END_S), FROM_MS + 3_000)).isLessThan(500);
    }

    @Test
    void aLeaderThatStuttersMovesNoCellAndBlamesNoGateway() {
        Stage stage = busyCell().withBackup(SPARE);
        COORDINATORS.forEach(node -> stage.at(FROM_MS, campus -> {
            for (long atUs = 0; atUs < (UNTIL_MS - FROM_MS) * 1_000; atUs += 370_000) {
                campus.loop().after(atUs, () -> campus.freeze(node, true));
                campus.loop().after(atUs + 250_000, () -> campus.freeze(node, false));
            }
        }));
        List<CompletableFuture<List<String>>> during = eachSecond(stage, FROM_MS, UNTIL_MS);
        stage.playUnjudged(END_S);

        assertThat(during.stream().filter(alarms -> !alarms.isCompletedExceptionally()))
                .hasSizeGreaterThan(25)
                .allSatisfy(alarms -> assertThat(alarms.join()).doesNotContain(ON_BACKUP, SLOW, NO_BACKUP));
    }

    @Test
    void aGatewayThatFailsOnlyUnderLoadIsTriedEverMoreRarely() {
        Stage stage = busyCell().withBackup(SPARE).at(FROM_MS, campus -> campus.network()
                .tap((from, to, mailbox, bytes) ->
                        List.of(from.equals(Stage.CELL) && serves(mailbox, bytes) ? 150_000L : 0L)));
        List<CompletableFuture<List<String>>> during = eachSecond(stage, FROM_MS, END_S * 1_000 - 2_000);
        stage.playUnjudged(END_S);

        List<Boolean> away =
                during.stream().map(alarms -> alarms.join().contains(ON_BACKUP)).toList();
        assertThat(IntStream.range(1, away.size()).filter(at -> away.get(at) && !away.get(at - 1)))
                .hasSizeBetween(2, 4);
    }

    @Test
    void anAbsentBackupHasAnAlarmUntilItReturns() {
        Stage stage = busyCell().withBackup(SPARE).fault("at: 10s, do: kill, target: gateway " + SPARE + ", for: 40s");
        CompletableFuture<List<String>> during = stage.alarmsAt(32_000);
        CompletableFuture<List<String>> after = stage.alarmsAt(58_000);
        stage.play(END_S);

        assertThat(during.join()).contains(NO_BACKUP);
        assertThat(after.join()).doesNotContain(NO_BACKUP);
    }

    private static boolean serves(String mailbox, byte[] bytes) {
        try {
            return mailbox.startsWith("cells/")
                    && FromGateway.parseFrom(Mesh.unstamped(bytes)).getSession() != 0;
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }

    /** Five firings a second. */
    private Stage busyCell() {
        Stage stage = new Stage(folder).allowanceUa(1_000);
        for (int room = 0; room < ROOMS; room++) {
            stage.eventLasting("a/button" + room, 5)
                    .actuators("a/light" + room)
                    .rules("rule r" + room + "; when; get a/button" + room + " (\"v\", ?n); do; put a/light" + room
                            + " (\"v\", ?n); end");
            for (long atMs : pressesMs(room)) {
                stage.sample(atMs, "a/button" + room, atMs, "");
            }
        }
        return stage;
    }

    private static List<Long> pressesMs(int room) {
        return Stream.iterate(
                        2_000 + room * EVERY_MS / ROOMS, atMs -> atMs < (END_S - 5) * 1_000, atMs -> atMs + EVERY_MS)
                .toList();
    }

    /** Of the firings from that time on. One that was not served waits for ever. */
    private static long slowestMs(Played played, long fromMs) {
        long slowestMs = 0;
        for (int room = 0; room < ROOMS; room++) {
            List<DeviceLine> acts = played.lines("a/light" + room, DeviceLine.Event.ACT);
            List<Long> values = played.moves("a/light" + room);
            for (long atMs : pressesMs(room)) {
                int at = values.indexOf(atMs);
                long waitMs = at < 0 ? Long.MAX_VALUE : acts.get(at).atUs() / 1_000 - atMs;
                slowestMs = Math.max(slowestMs, atMs >= fromMs ? waitMs : 0);
            }
        }
        return slowestMs;
    }

    private static Stage afflict(Stage stage, String gateway, Ailment ailment) {
        return stage.at(FROM_MS, campus -> ailment.strike(campus, gateway, (UNTIL_MS - FROM_MS) * 1_000));
    }

    private static List<CompletableFuture<List<String>>> eachSecond(Stage stage, long fromMs, long untilMs) {
        List<CompletableFuture<List<String>>> looks = new ArrayList<>();
        for (long atMs = fromMs; atMs < untilMs; atMs += 1_000) {
            looks.add(stage.alarmsAt(atMs));
        }
        return looks;
    }
}
