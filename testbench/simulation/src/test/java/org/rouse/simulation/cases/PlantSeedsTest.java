package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.rules.Priority.COMFORT;
import static org.rouse.simulation.cases.HeldOutputTest.lines;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordLine;
import org.rouse.rules.Priority;

/** What seeds of {@code soak --plant} have found, each cut down to its cause. A single quote stands for a double one. */
class PlantSeedsTest {
    @TempDir
    Path folder;

    @Test
    void anEventThatWaitedBehindTheOneWhichASafetyRuleTakesDoesNotUndoThatRule() {
        Played played = new Stage(folder)
                .eventLasting("a/button", 120)
                .device("a/leak", "sensor", "0")
                .actuators("a/gas", "a/fan")
                .rules(lines("rule cook; when; get a/button ('v', _); do; put a/fan ('v', 1); put a/gas ('v', 1); end"))
                .rules(
                        lines(
                                "rule shut; priority safety; keep early events; when; get a/button ('v', 1); rd a/leak ('v', 1); do; put a/gas ('v', 0); end"))
                .fault("at: 3s, do: jam, target: device a/fan, for: 27s")
                .sample(5_000, "a/button", 1, "")
                .sample(10_000, "a/button", 2, "")
                .sample(20_000, "a/leak", 1, "")
                .fault("when: decided shut, after: 1s, do: kill, target: leader a, for: 5s")
                .play(90);

        assertThat(played.moves("a/gas")).containsExactly(0L);
    }

    @Test
    void aReleaseThatUncoversAnOlderHoldEndsAMatch() {
        Played played = new Stage(folder)
                .device("a/s", "sensor", "0")
                .actuators("a/fan", "a/lamp")
                .rules(lines("rule r; when; rd a/s ('v', 1); none a/fan ('v', > 4); do; put a/lamp ('v', 1); end"))
                .request(2_000, "low", Priority.COMFORT, lines("hold a/fan ('v', 5)"))
                .request(4_000, "high", Priority.MANUAL, lines("hold a/fan ('v', 2)"))
                .sample(8_000, "a/s", 1, "")
                .request(12_000, "uncover", Priority.MANUAL, lines("release a/fan ('v')"))
                .request(16_000, "free", Priority.COMFORT, lines("release a/fan ('v')"))
                .play(25);

        assertThat(played.attempts("r"))
                .filteredOn(attempt -> attempt.committed())
                .hasSize(2);
    }

    @Test
    void anEventThatOnlyAnActionTakesIsNotEarly() {
        Played played = new Stage(folder)
                .eventLasting("a/button", 120)
                .actuators("a/fan")
                .rules(
                        lines(
                                "rule r; priority safety; when; get a/button ('v', > 7); do; get a/button ('v', ?x); put a/fan ('v', ?x); end"))
                .sample(2_000, "a/button", 3, "")
                .sample(8_000, "a/button", 9, "")
                .play(15);

        assertThat(played.moves("a/fan")).containsExactly(3L);
    }

    @Test
    void aStageGoesOnPastASupersededCommandThoughALaterProofFails() {
        Played played = new Stage(folder)
                .device("a/gas", "sensor", "0")
                .device("a/flow", "sensor", "0")
                .actuators("a/valve", "a/pump", "a/fan", "a/damper")
                .rules(
                        lines(
                                "rule r; when; rd a/gas ('v', 1); do; put a/valve ('v', 1); then; put a/pump ('v', 0); put a/fan ('v', 1);"
                                        + " then when rd a/flow ('v', 0) within 6s; put a/damper ('v', 1); then when rd a/flow ('v', 1) within 2s; put a/damper ('v', 2); else; put a/fan ('v', 3); end"))
                .sample(10_000, "a/gas", 1, "")
                .fault("when: decided r, do: jam, target: device a/valve, for: 3s")
                .request(11_500, "stop", Priority.SAFETY, lines("put a/pump ('v', 0)"))
                .play(60);

        assertThat(played.moves("a/fan")).containsExactly(1L, 3L);
        assertThat(played.moves("a/damper")).containsExactly(1L);
    }

    @ParameterizedTest
    @ValueSource(ints = {12_000, 12_400, 13_100})
    void aSleeperIsNotLeftOutForWhatItsPausedGatewayOverheard(int pausedMs) {
        Played played = new Stage(folder)
                .withBackup("a/gw2")
                .withoutWakeReceiver()
                .wakePeriodS(2)
                .actuators("a/fan")
                .fault("at: 10s, do: pause, target: gateway a/gw, for: " + pausedMs + "ms")
                .request(16_000, "first", 20_000, lines("put a/fan ('v', 1)"))
                .request(18_000, "again", 20_000, lines("put a/fan ('v', 3)"))
                .request(50_000, "second", 20_000, lines("put a/fan ('v', 2) if able"))
                .play(80);

        assertThat(played.result("second").ops()).allMatch(op -> op.leftOut() == null);
    }

    @ParameterizedTest
    @ValueSource(ints = {5_000, 6_500})
    void aCommandShowsAsAppliedSoonAfterAJamThatHidItsAcknowledgement(int atMs) {
        Played played = new Stage(folder)
                .wakePeriodS(8)
                .device("a/s", "sensor", "0")
                .actuators("a/pump")
                .rules(lines("rule go; when; rd a/s ('v', 1); do; put a/pump ('v', 1); end"))
                .sample(atMs, "a/s", 1, "")
                .fault("at: " + (atMs + 1_000) + "ms, do: jam, target: device a/pump, for: 14500ms")
                .play(40);

        assertThat(played.record().extras(RecordLine.ShownApplied.class))
                .singleElement()
                .matches(shown -> shown.atUs() > (atMs + 15_500) * 1_000L, "was hidden by the jam")
                .matches(shown -> shown.atUs() < (atMs + 15_500 + 5_000) * 1_000L, "came within 5 s of its end");
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 23, 26, 29, 32})
    void aDeviceThatRestartedUnderTheBackupIsSoonFoundAfterAJam(int jammedS) {
        Played played = new Stage(folder)
                .withBackup("a/gw2")
                .wakePeriodS(5)
                .actuators("a/damper")
                .fault("at: 5s, do: pause, target: gateway a/gw, for: 15s")
                .fault("at: 12s, do: kill, target: device a/damper, for: 1300ms")
                .fault("at: 40s, do: jam, target: device a/damper, for: " + jammedS + "s")
                .request(41_000, "open", 20_000, lines("put a/damper ('v', 1) if able"))
                .play(100);

        assertThat(played.lines("a/damper", DeviceLine.Event.ACT))
                .singleElement()
                .matches(act -> act.atUs() < (40 + jammedS + 10) * 1_000_000L);
    }

    @Test
    void aHoldThatCameBetweenTwoStagesStopsAPutUnderTheSecondsTimedHold() {
        Played played = new Stage(folder)
                .device("a/flow", "sensor", "0")
                .actuators("a/fan", "a/damper")
                .request(
                        2_000,
                        "staged",
                        5_000,
                        lines("put a/damper ('v', 2); then when rd a/flow ('v', 1) within 30s;"
                                + " hold a/damper ('v', 0) for 3s; then; put a/damper ('v', 1); put a/fan ('v', 1)"))
                .request(6_000, "hold", 5_000, lines("hold a/damper ('v', 2) as client:ann"))
                .sample(10_000, "a/flow", 1, "")
                .request(30_000, "release", 5_000, lines("release a/damper ('v') as client:ann"))
                .play(80);

        assertThat(played.lines("a/fan", DeviceLine.Event.ACT)).singleElement().matches(act -> act.atUs() > 30_000_000);
    }

    @Test
    void aStageStillNeedsADeviceWhoseOtherLineWasSuperseded() {
        Played played = new Stage(folder)
                .device("a/flow", "sensor", "0")
                .actuators("a/fan", "a/damper")
                .request(
                        2_000,
                        "staged",
                        5_000,
                        lines("put a/damper ('v', 2); then when rd a/flow ('v', 1) within 18s; put a/damper ('v', 3);"
                                + " else; hold a/fan ('v', 3); put a/fan ('v', 1) under holds if able"))
                .request(6_000, "same", 5_000, lines("hold a/fan ('v', 3)"))
                .fault("at: 15s, do: jam, target: device a/fan, for: 30s")
                .play(90);

        assertThat(played.record().transactions())
                .noneMatch(attempt -> attempt.ops().stream().anyMatch(op -> op.leftOut() != null));
    }

    @Test
    void aWayOutTimesItsHoldsThoughTheFirstStageIsStillPending() {
        Played played = new Stage(folder)
                .device("a/s", "sensor", "0")
                .device("a/flow", "sensor", "0")
                .actuators("a/valve", "a/fan", "a/damper")
                .rules(lines("rule go; may end apart; when; rd a/s ('v', 1); do; put a/valve ('v', 1);"
                        + " then when rd a/flow ('v', 1) within 6s; put a/fan ('v', 1);"
                        + " else; hold a/fan ('v', 2) for 8s; hold a/damper ('v', 2) for 3s; end"))
                .sample(5_000, "a/s", 1, "")
                .fault("when: decided go, do: jam, target: device a/valve, for: 30s")
                .play(70);

        assertThat(played.moves("a/damper")).containsExactly(2L, 0L);
    }

    @ParameterizedTest
    @CsvSource({"3s, false", "45s, true", "70s, true"})
    void aTimedHoldThatKeepsAnInterlockIsReplacedOnlyByOneThatEndsNoSooner(String time, boolean commits) {
        Stage stage = new Stage(folder)
                .device("a/s", "sensor", "0")
                .actuators("a/pump", "a/valve")
                .rules(lines("never dead-head; a/pump ('v', > 0); a/valve ('v', < 10); exempt flush; end"))
                .rules(lines("rule flush; priority safety; when; rd a/s ('v', 1); do; put a/pump ('v', 80); end"))
                .sample(2_000, "a/s", 1, "");
        String resets = "resets " + stage.play(4).commits("flush").get(0).txn() + "; ";
        Played played = stage.request(4_000, "stop", COMFORT, lines(resets + "hold a/pump ('v', 0) for 70s"))
                .request(34_000, "anew", COMFORT, lines(resets + "hold a/pump ('v', 0) for " + time))
                .play(110);

        assertThat(played.result("anew").committed()).isEqualTo(commits);
    }

    @ParameterizedTest
    @ValueSource(strings = {"then; hold a/fan ('v', 100) for 3s", "hold a/fan ('v', 100) for 3s; then"})
    void aStagesPutBeneathItsOwnTimedHoldWaitsForAHoldThatCameAfterTheCommit(String boost) {
        Played played = new Stage(folder)
                .device("a/switch", "sensor", "0")
                .actuators("a/valve", "a/fan", "a/damper")
                .rules(lines("rule start; when; rd a/switch ('v', 1); do; put a/valve ('v', 1); " + boost
                        + "; put a/fan ('v', 60); put a/damper ('v', 100); end"))
                .sample(2_000, "a/switch", 1, "")
                .fault("when: decided start, after: 1s, do: jam, target: device a/valve, for: 35s")
                .request(30_000, "janitor", COMFORT, lines("hold a/fan ('v', 0) for 30s"))
                .play(90);

        assertThat(played.lines("a/damper", DeviceLine.Event.ACT))
                .singleElement()
                .matches(move -> move.atUs() > 60_000_000);
    }
}
