package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.rules.Priority.MANUAL;
import static org.rouse.simulation.cases.HeldOutputTest.lines;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Priority;

/** A loop keeps a fan at 80, and at 20 s comes to open a damper too. The fan's command does not change, and is still part of the step. */
class UnchangedOutputTest {
    private static final String PAIR = "put a/fan ('v', 80); put a/damper ('v', ?x)";

    @TempDir
    Path folder;

    static Stream<Arguments> stops() {
        return Stream.of(Priority.values()).flatMap(priority -> Stream.of(
                        "put a/fan ('v', 0)", "hold a/fan ('v', 0)", "put a/lamp ('v', 1); then; put a/fan ('v', 0)")
                .flatMap(stop -> Stream.of(20_500, 22_500).map(atMs -> Arguments.of(priority, stop, atMs))));
    }

    @ParameterizedTest
    @MethodSource("stops")
    void aStepNeverOpensTheDamperAloneAfterACommitThatStoppedTheFan(Priority priority, String stop, int atMs) {
        Played played = lab(PAIR)
                .actuators("a/damper")
                .fault("at: 19s, do: jam, target: device a/damper, for: 3900ms")
                .request(atMs, "stop", priority, lines(stop))
                .play(45);

        boolean isStopped = false;
        for (Attempt commit : played.record().transactions()) {
            for (long speed : commands(commit, "a/fan")) {
                isStopped = speed == 0;
            }
            assertThat(isStopped && commands(commit, "a/damper").contains(100L))
                    .as(commit.toString())
                    .isFalse();
        }
        assertThat(played.result("stop").committed()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"override, 12", "fault, 12", "override, 22", "fault, 22"})
    void aStepWaitsForAFanThatIsKnownToBeUnfit(String trouble, int fromS) {
        Played played = lab(PAIR)
                .actuators("a/damper")
                .fault("at: 19s, do: jam, target: device a/damper, for: 3900ms")
                .fault("at: %ds, do: %s, target: device a/fan, for: %ds".formatted(fromS, trouble, 40 - fromS))
                .play(70);

        assertThat(played.lines("a/damper", DeviceLine.Event.ACT))
                .singleElement()
                .matches(move -> move.atUs() > 40_000_000);
    }

    @Test
    void aLineThatALaterOneReplacesIsNeitherCommittedNorStoppedByAHold() {
        Played played = lab("put a/fan ('v', 0); " + PAIR)
                .actuators("a/damper")
                .request(10_000, "hold", MANUAL, lines("hold a/fan ('v', 80)"))
                .request(26_000, "release", MANUAL, lines("release a/fan ('v')"))
                .play(40);

        assertThat(played.moves("a/fan")).doesNotContain(0L);
        assertThat(played.lines("a/damper", DeviceLine.Event.ACT))
                .singleElement()
                .matches(move -> move.atUs() < 26_000_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOutputThatHasItsValueCostsItsBatteryNothing(boolean hasWakeReceiver) {
        Stage stage = lab("put a/valve ('v', 0); " + PAIR);
        (hasWakeReceiver ? stage : stage.withoutWakeReceiver()).actuators("a/valve", "a/idle");
        Played played = stage.withoutWakeReceiver().actuators("a/damper").play(60);

        assertThat(played.moves("a/damper")).containsExactly(100L);
        assertThat(played.lines("a/valve", DeviceLine.Event.LOCK)).isEmpty();
        assertThat(played.totalEnergy("a/valve").extraUc())
                .isLessThanOrEqualTo(1.2 * played.totalEnergy("a/idle").extraUc());
    }

    private Stage lab(String commands) {
        return new Stage(folder)
                .device("a/co2", "sensor", "0")
                .actuators("a/fan", "a/lamp")
                .rules(lines("rule air; every 2s; do; rd a/co2 ('v', ?x); " + commands + "; end"))
                .sample(20_000, "a/co2", 100, "");
    }

    private static List<Long> commands(Attempt commit, String device) {
        return Played.values(commit.ops().stream()
                .filter(op -> op.bag().equals(device) && op.writes() && op.stage() == 0)
                .map(RecordedOp::tuple));
    }
}
