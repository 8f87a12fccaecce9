package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.record.DeviceLine.Event.ACT;
import static org.rouse.record.DeviceLine.Event.LOCK;
import static org.rouse.record.DeviceLine.Event.UNLOCK;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.hardware.SimulatedCell;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.Energy;
import org.rouse.record.FaultLine;
import org.rouse.simulation.SimulatedCampus;
import org.rouse.wire.Frame;
import org.rouse.wire.HardwareId;

/** What has gone wrong in other building automation systems. */
class FieldTest {
    private static final int MOST_WAKE_CALLS = 20;
    private static final long SECOND_US = 1_000_000;
    private static final List<String> TRIO = List.of("a/damper-1", "a/damper-2", "a/fan");
    private static final String PURGE = """
            rule purge
            when
              get a/button ("v", ?n)
            do
              put a/damper-* ("v", ?n)
              put a/fan ("v", ?n)
            end""";

    private final Stage stage;

    FieldTest(@TempDir Path folder) {
        stage = new Stage(folder);
    }

    @Test
    void aThousandFiringsAtAFifthLostEachMoveAllThreeActuators() {
        stage.path(1, 0.2).allowanceUa(600);
        addPurge();
        LongStream.rangeClosed(1, 1_000).forEach(n -> stage.sample(n * 300, "a/button", n, "purge"));
        Played played = stage.play(301);

        for (String actuator : TRIO) {
            assertThat(played.moves(actuator))
                    .isEqualTo(LongStream.rangeClosed(1, 1_000).boxed().toList());
        }
    }

    @Test
    void withTheFanDeadEachAttemptNamesItByTheDeadlineAndNoDamperMoves() {
        addPurge();
        Played played = stage.fault("at: 500ms, do: kill, target: device a/fan")
                .sample(1_000, "a/button", 1, "")
                .play(20);

        assertThat(played.attempts("purge")).isNotEmpty().allSatisfy(attempt -> {
            assertThat(attempt.committed()).isFalse();
            assertThat(attempt.bag()).isEqualTo("a/fan");
            assertThat(attempt.decidedUs() - attempt.begunUs()).isLessThan(5_050_000);
        });
        assertThat(played.attempts("purge").get(0).reason()).isEqualTo("unreachable");
        TRIO.forEach(actuator -> assertThat(played.moves(actuator)).isEmpty());
    }

    @ParameterizedTest
    @ValueSource(ints = {26, 120})
    void oneRuleMovesEveryActuatorOfACrowdedCell(int count) {
        assertThat(wakeCallsOfACrowdedCell(count)).hasSize(count - 1);
    }

    @Test
    void aRuleOnEveryActuatorOfACrowdedCellWakesEachAFewTimes() {
        assertThat(wakeCallsOfACrowdedCell(26)).allMatch(calls -> calls <= MOST_WAKE_CALLS);
    }

    @Test
    void aRuleOnAHundredAndTwentyActuatorsWakesEachAFewTimes() {
        assertThat(wakeCallsOfACrowdedCell(120)).as("the wake calls").allMatch(calls -> calls <= MOST_WAKE_CALLS);
    }

    @ParameterizedTest
    @CsvSource({"120, 0.1, 3", "60, 0.25, 12"})
    void theLastVotersOfACrowdActWithTheRest(int count, double loss, int seconds) {
        Played played = purgeACrowdedCell(count, loss, seconds);

        long decidedUs = played.attempts("purge").get(0).decidedUs();
        assertThat(dampers(count)).allMatch(damper -> only(played, damper, ACT).atUs() - decidedUs < 2 * SECOND_US);
    }

    private static List<String> dampers(int count) {
        return IntStream.range(1, count).mapToObj(n -> "a/damper-" + n).toList();
    }

    private List<Long> wakeCallsOfACrowdedCell(int count) {
        Played played = purgeACrowdedCell(count);
        return dampers(count).stream()
                .map(damper -> played.totalEnergy(damper).wakeCalls())
                .toList();
    }

    private Played purgeACrowdedCell(int count) {
        return purgeACrowdedCell(count, 0.1, 3);
    }

    private Played purgeACrowdedCell(int count, double loss, int seconds) {
        List<String> dampers = dampers(count);
        stage.path(1, 0.1).device("a/button", "event", "").actuators("a/fan").rules(PURGE);
        dampers.forEach(damper ->
                stage.path(1 + Math.floorMod(damper.hashCode(), 3), loss).actuators(damper));
        Played played = stage.sample(1_000, "a/button", 7, "purge").play(seconds);

        assertThat(played.attempts("purge")).singleElement().matches(Attempt::committed);
        for (String damper : dampers) {
            assertThat(played.moves(damper)).containsExactly(7L);
        }
        return played;
    }

    @Test
    void aValveThatMissesTheCommitShowsPendingAndThenActsOnce() {
        stage.actuators("a/valve", "a/gate")
                .fault("at: 900ms, do: jam, target: device a/gate, for: 400ms")
                .request(1_000, "open", 5_000, "put a/valve (\"v\", 1); put a/gate (\"v\", 1)")
                .fault("at: 1250ms, do: jam, target: device a/valve, for: 5s");
        CompletableFuture<List<String>> asleep = stage.partsAt(6_000, "open");
        CompletableFuture<List<String>> awake = stage.partsAt(17_000, "open");
        Played played = stage.play(18);

        assertThat(asleep.join()).containsExactly("a/valve PENDING", "a/gate APPLIED");
        assertThat(awake.join()).containsExactly("a/valve APPLIED", "a/gate APPLIED");
        assertThat(only(played, "a/valve", ACT).atUs() - played.result("open").decidedUs())
                .isBetween(4 * SECOND_US, Stage.WAKE_PERIOD_MS * 1000L + 10 * SECOND_US);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lateCopiesOfOpenLeaveAClosedValveClosed(boolean afterAPowerCut) {
        List<Frame> opening = new ArrayList<>();
        stage.actuators("a/valve")
                .at(900, campus -> campus.cell(Stage.CELL).overhear((frame, addressees) -> opening.add(frame)))
                .request(1_000, "open", 5_000, "put a/valve (\"v\", 100)")
                .at(1_900, campus -> campus.cell(Stage.CELL).overhear((frame, addressees) -> {}))
                .request(2_000, "close", 5_000, "put a/valve (\"v\", 0)");
        if (afterAPowerCut) {
            stage.fault("at: 3s, do: kill, target: device a/valve, for: 1s");
        }
        // Copies fill a whole wake period, so some fall in the valve's window.
        for (long atMs = 4_000; atMs < 4_100 + Stage.WAKE_PERIOD_MS; atMs += 20) {
            stage.at(atMs, campus -> {
                SimulatedCell.Port echo = campus.cell(Stage.CELL).attach();
                opening.forEach(frame -> echo.send(0, frame, List.of(HardwareId.of("a/valve"))));
            });
        }
        Played played = stage.play(10);

        assertThat(opening).hasSizeGreaterThanOrEqualTo(2);
        assertThat(played.lines("a/valve", LOCK)).hasSize(2);
        assertThat(played.moves("a/valve")).containsExactly(100L, 0L);
    }

    @Test
    void valvesThatListenOnlyInTheirWindowsAreMetBeforeAnyIsLocked() {
        List<String> valves = List.of("a/valve-1", "a/valve-2", "a/valve-3", "a/valve-4");
        stage.device("a/button", "event", "").withoutWakeReceiver();
        valves.forEach(stage::actuators);
        Played played = stage.rules("rule shut\nwhen\n get a/button (\"v\", 1)\ndo\n put a/valve-* (\"v\", 1)\nend")
                .sample(1_000, "a/button", 1, "shut")
                .play(15);

        assertThat(played.attempts("shut")).singleElement().matches(Attempt::committed);
        for (String valve : valves) {
            assertThat(only(played, valve, UNLOCK).atUs()
                            - only(played, valve, LOCK).atUs())
                    .isLessThan(SECOND_US);
        }
    }

    @Test
    void anHourOfLostRepliesCostsLessThanAnHoursAllowanceAndRepeatsNoAlarm() {
        stage.device("a/co2", "sensor", "0")
                .actuators("a/fan")
                .rules("rule air\nwhen\n rd a/co2 (\"v\", 1)\ndo\n put a/fan (\"v\", 1)\nend")
                .at(500, campus -> mute(campus, "a/fan", true))
                .sample(1_000, "a/co2", 1, "")
                .at(3_600_500, campus -> mute(campus, "a/fan", false));
        List<CompletableFuture<List<String>>> alarms = LongStream.range(1, 60)
                .mapToObj(minute -> stage.alarmsAt(minute * 60_000))
                .toList();
        Played played = stage.play(3_800);

        assertThat(alarms).allSatisfy(then -> assertThat(then.join()).containsExactly("silent a/fan", "blocked air"));
        List<Energy> tenMinutes = played.energy("a/fan");
        Energy hour = tenMinutes.get(5);
        assertThat(hour.wakeCalls() - tenMinutes.get(4).wakeCalls())
                .isLessThan(tenMinutes.get(0).wakeCalls() / 2);
        assertThat(hour.extraUc()).isLessThan(hour.allowanceUcADay() / 24);
        assertThat(played.moves("a/fan")).containsExactly(1L);
    }

    @Test
    void anUnreachableDeviceInABusyCellDoesNotSlowTheOtherRules(@TempDir Path otherFolder) {
        List<Long> usual = waitsOfOthersUs(stage);
        List<Long> beside =
                waitsOfOthersUs(new Stage(otherFolder).fault("at: 1s, do: kill, target: device a/room-0/fan"));

        assertThat(beside).hasSameSizeAs(usual);
        for (double share : new double[] {0.5, 0.95}) {
            int index = (int) (share * usual.size());
            assertThat(beside.get(index)).isLessThan(usual.get(index) * 5 / 4);
        }
    }

    @Test
    void aLockedDeviceThatIsOffFor90MinutesLearnsBothKindsOfOutcomeAtOnce() {
        stage.actuators("a/valve-1", "a/valve-2", "a/gate-1", "a/gate-2")
                .fault("at: 900ms, do: jam, target: device a/gate-*, for: 400ms")
                .request(1_000, "commits", 5_000, "put a/valve-1 (\"v\", 1); put a/gate-1 (\"v\", 1)")
                .request(1_000, "aborts", 270, "put a/valve-2 (\"v\", 1); put a/gate-2 (\"v\", 1)")
                .fault("at: 1250ms, do: kill, target: device a/valve-*, for: 90m");
        Played played = stage.play(5_410);

        assertThat(played.moves("a/valve-1")).containsExactly(1L);
        assertThat(played.moves("a/valve-2")).isEmpty();
        for (String valve : List.of("a/valve-1", "a/valve-2")) {
            assertThat(only(played, valve, UNLOCK).atUs()
                            - only(played, valve, DeviceLine.Event.BOOT).atUs())
                    .isBetween(0L, SECOND_US);
        }
    }

    @Test
    void aRuleThatSetsItselfOffIsWarnedOfAndThrottledWhileOthersGoOn() {
        addPurge();
        stage.rules("""
                bag a/loop
                rule again
                when
                  get a/loop ("v", ?n)
                do
                  put a/loop ("v", ?n + 1)
                end""").request(500, "start", 1_000, "put a/loop (\"v\", 0)");
        LongStream.rangeClosed(1, 9).forEach(n -> stage.sample(n * 1_000, "a/button", n, "purge"));
        CompletableFuture<List<String>> alarms = stage.alarmsAt(5_000);
        Played played = stage.play(10);

        assertThat(played.scenario().site().warnings())
                .singleElement()
                .asString()
                .contains("may set itself off");
        assertThat(alarms.join()).containsExactly("throttled again");
        assertThat(played.commits("again"))
                .filteredOn(attempt -> attempt.decidedUs() > 2 * SECOND_US && attempt.decidedUs() < 10 * SECOND_US)
                .hasSizeBetween(7, 9);
        assertThat(played.lines("a/fan", ACT)).hasSize(9).allMatch(act -> act.atUs() % SECOND_US < 300_000);
    }

    @Test
    void aTenMinuteTimerOutlivesItsLeaderAndFiresOnceAfterAskingTheSensor() {
        Played played = stage.device("a/door", "sensor", "0")
                .actuators("a/bell")
                .rules("rule ajar\nwhen for 10m\n rd a/door (\"v\", 1)\ndo\n put a/bell (\"v\", 1)\nend")
                .sample(1_000, "a/door", 1, "ajar")
                .fault("at: 361s, do: kill, target: leader a")
                .play(620);

        assertThat(played.attempts("ajar")).singleElement().matches(Attempt::committed);
        assertThat(only(played, "a/door", LOCK).atUs()).isBetween(601 * SECOND_US, 602 * SECOND_US);
        assertThat(only(played, "a/bell", ACT).atUs()).isBetween(601 * SECOND_US, 602 * SECOND_US);
    }

    private void addPurge() {
        stage.device("a/button", "event", "").rules(PURGE);
        TRIO.forEach(stage::actuators);
    }

    /** Ten rooms fire ten times a second between them. The waits of all but room 0, in ascending order. */
    private static List<Long> waitsOfOthersUs(Stage busy) {
        busy.path(1, 0.1).rules("""
                rule air for room in a/room-*
                when
                  get {room}/button ("v", ?n)
                do
                  put {room}/fan ("v", ?n)
                end""");
        for (int room = 0; room < 10; room++) {
            busy.device("a/room-" + room + "/button", "event", "").actuators("a/room-" + room + "/fan");
        }
        for (long atMs = 2_000; atMs < 62_000; atMs += 100) {
            busy.sample(atMs, "a/room-" + atMs / 100 % 10 + "/button", atMs, "");
        }
        Played played = busy.play(62);
        List<Long> waitsUs = new ArrayList<>();
        for (int room = 1; room < 10; room++) {
            String fan = "a/room-" + room + "/fan";
            List<Long> pressedMs = played.moves(fan);
            List<DeviceLine> acts = played.lines(fan, ACT);
            IntStream.range(0, acts.size()).forEach(n -> waitsUs.add(acts.get(n).atUs() - pressedMs.get(n) * 1000));
        }
        return waitsUs.stream().sorted().toList();
    }

    private static void mute(SimulatedCampus campus, String device, boolean begins) {
        campus.note(FaultLine.Target.DEVICE, device, "jam", begins);
        campus.cell(Stage.CELL).mute(HardwareId.of(device), begins);
    }

    private static DeviceLine only(Played played, String device, DeviceLine.Event event) {
        assertThat(played.lines(device, event)).hasSize(1);
        return played.lines(device, event).get(0);
    }
}
