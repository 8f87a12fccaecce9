package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.rules.Priority.COMFORT;
import static org.rouse.rules.Priority.MANUAL;
import static org.rouse.rules.Priority.NORMAL;
import static org.rouse.rules.Priority.SAFETY;
import static org.rouse.simulation.cases.HeldOutputTest.lines;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.DeviceLine;
import org.rouse.rules.Priority;

/** The values that an output takes only as the holds above them end, played on the firmware until every timer is over. */
class BeneathHoldsTest {
    @TempDir
    Path folder;

    static Stream<Arguments> stacks() {
        List<String> others = List.of("", "('v', 0)", "('v', 0) for 12s", "('v', 60)", "('v', 60) for 8s");
        return others.stream().flatMap(lower -> others.stream()
                .flatMap(upper -> Stream.of("; ", "; then; ").map(between -> Arguments.of(lower, upper, between))));
    }

    @ParameterizedTest
    @MethodSource("stacks")
    void aPutUnderItsOwnTimedHoldCommitsOnlyIfTheOutputWillFallToIt(String lower, String upper, String between) {
        Stage stage = new Stage(folder).actuators("a/fan", "a/damper");
        if (!lower.isEmpty()) {
            stage.request(1_000, "lower", COMFORT, lines("hold a/fan " + lower));
        }
        if (!upper.isEmpty()) {
            stage.request(1_500, "upper", NORMAL, lines("hold a/fan " + upper));
        }
        stage.device("a/button", "event", "")
                .rules(lines("rule boost; when; get a/button ('v', _); do; hold a/fan ('v', 100) for 3s" + between
                        + "put a/fan ('v', 60); put a/damper ('v', 100); end"))
                .sample(3_000, "a/button", 1, "");
        Played played = stage.play(30);

        assertThat(played.moves("a/fan").stream().dropWhile(speed -> speed != 100))
                .doesNotContain(0L);
        boolean isStoppedForGood = upper.equals("('v', 0)") || (lower.equals("('v', 0)") && !upper.equals("('v', 60)"));
        assertThat(played.commits("boost")).hasSize(isStoppedForGood ? 0 : 1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "hold a/fan ('v', 100) for 3s; then; put a/lamp ('v', 1); then; ",
                "hold a/fan ('v', 100); then; put a/lamp ('v', 1); then; ",
                "put a/other ('v', 1); then; hold a/fan ('v', 100); then; put a/lamp ('v', 1); then; ",
                "put a/lamp ('v', 2); then; put a/lamp ('v', 1); then; hold a/fan ('v', 100) for 3s; "
            })
    void aStageWithAPutUnderItsOwnHoldWaitsForANewerHoldOfAnother(String earlier) {
        Played played = new Stage(folder)
                .actuators("a/fan", "a/damper", "a/lamp", "a/other")
                .request(2_000, "boost", NORMAL, lines(earlier + "put a/fan ('v', 60); put a/damper ('v', 100)"))
                .fault("at: 1s, do: jam, target: device a/damper, for: 1500ms")
                .fault("at: 2400ms, do: jam, target: device a/lamp, for: 6s")
                .request(6_000, "stop", SAFETY, lines("hold a/fan ('v', 0)"))
                .request(30_000, "go", SAFETY, lines("release a/fan ('v')"))
                .play(45);

        assertThat(played.lines("a/damper", DeviceLine.Event.ACT))
                .singleElement()
                .matches(move -> move.atUs() > 30_000_000);
    }

    static Stream<Arguments> commandsUnderAnExemptHold() {
        return Stream.of(" for 6s", "")
                .flatMap(time -> Stream.of(NORMAL, SAFETY).flatMap(priority -> Stream.of(
                                "put a/pump ('v', 80)", "hold a/pump ('v', 80)", "hold a/pump ('v', 80) for 9s")
                        .filter(command -> priority != SAFETY || !time.isEmpty())
                        .map(command -> Arguments.of(time, priority, command))));
    }

    @ParameterizedTest
    @MethodSource("commandsUnderAnExemptHold")
    void nothingMakesABreachOutlastTheExemptHold(String time, Priority priority, String command) {
        Played played = exempt("hold a/pump ('v', 100)" + time)
                .rules(lines(
                        "rule calm; priority safety; when; rd a/s ('v', 2); do; release a/pump ('v') as flush; end"))
                .sample(8_000, "a/s", 2, "")
                .request(4_000, "try", priority, lines(command))
                .play(20);

        assertThat(played.result("try").reason()).isEqualTo("nok");
        assertThat(played.moves("a/pump")).startsWith(100L).endsWith(0L).doesNotContain(80L);
    }

    @Test
    void aCommandThatIsNowhereWorseAndSomewhereBetterCommitsInABreach() {
        Played played = exempt("put a/pump ('v', 60); hold a/pump ('v', 100) for 6s")
                .rules(lines("rule calm; priority safety; when; rd a/s ('v', 2); do; put a/pump ('v', 1); end"))
                .request(4_000, "base", NORMAL, lines(resetsFlush() + "put a/pump ('v', 40)"))
                .request(5_000, "top", SAFETY, lines("hold a/pump ('v', 40)"))
                .play(12);

        assertThat(played.result("base").committed()).isTrue();
        assertThat(played.result("top").committed()).isTrue();
    }

    @Test
    void aSafetyPutThatEndsALesserHoldIsComparedWithThatHold() {
        Played played = exempt("put a/valve ('v', 0)")
                .rules(lines("rule calm; priority safety; when; rd a/s ('v', 2); do; put a/pump ('v', 1); end"))
                .request(500, "run", MANUAL, lines("put a/valve ('v', 50); then; hold a/pump ('v', 100)"))
                .request(5_000, "slow", SAFETY, lines("put a/pump ('v', 40)"))
                .play(12);

        assertThat(played.moves("a/pump")).startsWith(100L).endsWith(40L);
    }

    @Test
    void aTimedHoldThatKeepsTheInterlockIsNotReleasedEarlyButEndsOnTime() {
        Stage stage = exempt("put a/pump ('v', 80)")
                .rules(lines("rule calm; priority safety; when; rd a/s ('v', 2); do; put a/pump ('v', 1); end"))
                .request(4_000, "stop", MANUAL, lines(resetsFlush() + "hold a/pump ('v', 0) for 70s"))
                .request(8_000, "early", MANUAL, lines("release a/pump ('v')"));
        CompletableFuture<Integer> holds = stage.holdsAt(80_000, "a/pump");

        assertThat(stage.play(85).result("early").reason()).isEqualTo("nok");
        assertThat(holds).isCompletedWithValue(0);
    }

    /** The rule's commit is the first, and so has the same id in every play. */
    private String resetsFlush() {
        Played played = exempt("put a/pump ('v', 80)")
                .rules(lines("rule calm; priority safety; when; rd a/s ('v', 2); do; put a/pump ('v', 1); end"))
                .play(4);
        return "resets " + played.commits("flush").get(0).txn() + "; ";
    }

    private Stage exempt(String commands) {
        return new Stage(folder)
                .device("a/s", "sensor", "0")
                .actuators("a/pump", "a/valve")
                .rules(lines("never dead-head; a/pump ('v', > 0); a/valve ('v', < 10); exempt flush, calm; end"))
                .rules(lines("rule flush; priority safety; when; rd a/s ('v', 1); do; " + commands + "; end"))
                .sample(2_000, "a/s", 1, "");
    }
}
