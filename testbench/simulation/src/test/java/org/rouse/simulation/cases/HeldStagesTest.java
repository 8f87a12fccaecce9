package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.rules.Priority.COMFORT;
import static org.rouse.rules.Priority.SAFETY;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.DeviceLine.Event;
import org.rouse.simulation.soak.StageVotes;

/** A button at 3 s starts a fan, and then other devices, which stay locked from their votes. */
class HeldStagesTest {
    private static final String DAMPERS = "put a/left (\"v\", 1); put a/right (\"v\", 1)";

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(
            strings = {
                DAMPERS,
                "put a/left (\"v\", 1); then; put a/right (\"v\", 1)",
                "put a/far (\"v\", 1); then; put a/left (\"v\", 1)",
                "put b/lamp (\"v\", 1); then; put a/left (\"v\", 1)",
                "put a/left (\"v\", 1); put b/lamp (\"v\", 1)",
                "hold a/left (\"v\", 1) for 5s; then; hold b/lamp (\"v\", 1)"
            })
    void laterStagesCommitOnTheirFirstVotes(String later) {
        Played played = lab(later).play(15);

        assertThat(StageVotes.of(played.record())).isEqualTo(new StageVotes(2, 0));
    }

    @Test
    void aWideLastStageCommitsOnItsFirstVotes() {
        Stage stage = lab("put a/vent-* (\"v\", 1)").path(2, 0.1);
        IntStream.range(0, 40).forEach(vent -> stage.actuators("a/vent-" + vent));

        assertThat(StageVotes.of(stage.play(15).record())).isEqualTo(new StageVotes(40, 0));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "burst: 200ms\n"})
    void farStagesKeepTheirOrderAndMostOfTheirVotes(String radio) {
        Stage stage = new Stage(folder)
                .radio(1, radio)
                .allowanceUa(6_000)
                .path(3, 0.2)
                .device("a/button", "event", "")
                .actuators("a/fan", "a/left", "a/right")
                .rules("rule press; when; get a/button (\"v\", ?n); do; put a/fan (\"v\", ?n);"
                        + " then; put a/left (\"v\", ?n); then; put a/right (\"v\", ?n); end");
        IntStream.rangeClosed(1, 20).forEach(press -> stage.sample(press * 10_000L, "a/button", press, ""));

        StageVotes votes = StageVotes.of(stage.play(220).record());

        assertThat(votes.kept() + votes.afresh()).isEqualTo(40);
        assertThat(votes.kept()).isGreaterThan(votes.afresh());
    }

    @Test
    void theHomeWaitsForAShardWithLinesAboveAndBelow() {
        Played played = new Stage(folder)
                .device("a/button", "event", "")
                .actuators("b/lamp", "a/far", "b/vent")
                .rules("rule press; when; get a/button (\"v\", _); do;"
                        + " put b/lamp (\"v\", 1); then; put a/far (\"v\", 1); then; put b/vent (\"v\", 1); end")
                .fault("when: decided press, do: jam, target: device b/lamp, for: 1s")
                .wireDelayMs(50)
                .sample(3_000, "a/button", 1, "")
                .play(15);

        assertThat(first(played, "a/far", Event.ACT)).isGreaterThan(first(played, "b/lamp", Event.ACT));
    }

    @Test
    void aStageThatHasToEndHoldsAsksAgain() {
        Played played = lab(DAMPERS)
                .request(5_000, "hold", COMFORT, "hold a/far (\"v\", 3)")
                .request(7_000, "stop", SAFETY, "put a/fan (\"v\", 0); then; put a/far (\"v\", 9)")
                .play(15);

        assertThat(played.moves("a/far")).containsExactly(3L, 9L);
    }

    @Test
    void onlyADeviceInTwoStagesIsAskedAgain() {
        Played played = lab("put a/fan (\"v\", 2); put a/left (\"v\", 1)").play(15);

        assertThat(StageVotes.of(played.record())).isEqualTo(new StageVotes(1, 1));
        assertThat(played.moves("a/fan")).containsExactly(1L, 2L);
    }

    @Test
    void theDevicesBehindALateStageAreLetGo() {
        Played played = behindAFanThatHearsLate(40_000).play(90);

        assertThat(first(played, "a/left", Event.UNLOCK)).isLessThan(7_000_000);
        assertThat(StageVotes.of(played.record())).isEqualTo(new StageVotes(0, 2));
    }

    @Test
    void aSafetyCommandDoesNotWaitForAHeldDevice() {
        Played played = behindAFanThatHearsLate(2_000)
                .request(3_500, "stop", SAFETY, "put a/left (\"v\", 7)")
                .play(15);

        assertThat(first(played, "a/left", Event.ACT)).isLessThan(3_800_000);
        assertThat(played.moves("a/left")).containsExactly(7L);
        assertThat(played.moves("a/right")).isEmpty();
    }

    @Test
    void aCommandToAnotherPointDoesNotWaitAndTheStageStaysWhole() {
        Played played = behindAFanThatHearsLate(1_000)
                .withPoint("a/left", "lamp", "actuator")
                .request(3_400, "lamp", COMFORT, "put a/left (\"lamp\", 7)")
                .play(15);

        assertThat(first(played, "a/left", Event.ACT)).isLessThan(3_700_000);
        assertThat(followUps(played))
                .singleElement()
                .matches(stage -> stage.ops().size() == 2);
        assertThat(StageVotes.of(played.record())).isEqualTo(new StageVotes(1, 1));
    }

    @Test
    void aNewHoldStopsAHeldStageWhole() {
        Played played = behindAFanThatHearsLate(1_000)
                .request(3_400, "hold", SAFETY, "hold a/left (\"v\", 0)")
                .request(20_000, "release", SAFETY, "release a/left (\"v\")")
                .play(40);

        assertThat(first(played, "a/right", Event.UNLOCK)).isLessThan(7_000_000);
        assertThat(first(played, "a/right", Event.ACT)).isGreaterThan(20_000_000);
    }

    @Test
    void anInterlockStopsAHeldStageWhole() {
        Played played = behindAFanThatHearsLate(1_000)
                .actuators("a/pump")
                .device("a/leak", "sensor", "0")
                .rules("never both; a/pump (\"v\", 1); a/left (\"v\", 1); exempt drain; end")
                .rules("rule drain; priority safety; when; rd a/leak (\"v\", 1); do; put a/pump (\"v\", 1); end")
                .sample(3_400, "a/leak", 1, "")
                .request(20_000, "stop", SAFETY, "put a/pump (\"v\", 0)")
                .play(40);

        assertThat(played.moves("a/pump")).containsExactly(1L, 0L);
        assertThat(first(played, "a/right", Event.ACT)).isGreaterThan(20_000_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"override", "fault"})
    void aHeldDeviceThatWithdrawsStopsItsStageWhole(String fault) {
        Played played = behindAFanThatHearsLate(1_000)
                .fault("at: 3400ms, do: " + fault + ", target: device a/left, for: 20s")
                .play(60);

        assertThat(first(played, "a/right", Event.ACT)).isGreaterThan(23_000_000);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "kill, target: leader a",
                "isolate, target: leader a",
                "kill, target: gateway a/gw",
                "kill, target: device a/left",
                "wipe, target: device a/left",
                "kill, target: device a/fan"
            })
    void aFaultWhileAStageIsHeldKeepsItsOrder(String fault) {
        long decidedUs = decidedUs(lab(DAMPERS).play(30));
        Stream<String> later = Stream.of(3, 6, 10, 15, 25, 60).map(ms -> "at: " + (decidedUs / 1000 + ms) + "ms");
        for (String moment :
                Stream.concat(Stream.of("when: decided press"), later).toList()) {
            Played played =
                    lab(DAMPERS).fault(moment + ", do: " + fault + ", for: 2s").play(30);

            assertThat(decidedUs(played)).isEqualTo(decidedUs);
            assertThat(first(played, "a/right", Event.ACT)).isGreaterThan(first(played, "a/fan", Event.ACT));
            assertThat(played.moves("a/right")).containsExactly(1L);
        }
    }

    private Stage behindAFanThatHearsLate(int byMs) {
        return lab(DAMPERS).fault("when: decided press, do: jam, target: device a/fan, for: " + byMs + "ms");
    }

    private Stage lab(String later) {
        return new Stage(folder)
                .device("a/button", "event", "")
                .actuators("a/fan", "a/left", "a/right", "b/lamp", "a/far")
                .inItsOwnCell("a/gw-2")
                .rules("rule press; when; get a/button (\"v\", _); do; put a/fan (\"v\", 1); then; " + later + "; end")
                .sample(3_000, "a/button", 1, "");
    }

    private static long decidedUs(Played played) {
        return played.commits("press").get(0).decidedUs();
    }

    private static long first(Played played, String device, Event event) {
        return played.lines(device, event).stream()
                .mapToLong(DeviceLine::atUs)
                .min()
                .orElseThrow();
    }

    private static List<Attempt> followUps(Played played) {
        return played.record().transactions().stream()
                .filter(attempt -> attempt.committed() && attempt.follows() != null)
                .toList();
    }
}
