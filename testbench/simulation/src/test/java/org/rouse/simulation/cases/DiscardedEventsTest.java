package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.simulation.cases.HeldOutputTest.lines;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.DeviceLine;

/** A discarded event is on record, and leaves its device once no rule wants it. */
class DiscardedEventsTest {
    private static final String COUNTS = "get b/entries ('n', ?c); put b/entries ('n', ?c + 1);";

    @TempDir
    Path folder;

    @Test
    void itLeavesADeviceWhoseRuleRunsInAnotherBuilding() {
        Played played = door("a/reader", COUNTS)
                .actuators("b/lamp")
                .rules(lines("bag b/entries holds ('n', 0)"))
                .sample(5_000, "a/reader", 1, "")
                .play(15);

        assertThat(played.lines("a/reader", DeviceLine.Event.TAKE)).hasSize(1);
    }

    @Test
    void itStaysOnlyIfAnotherBuildingsRuleCouldTakeIt() {
        Played played = door("a/reader", "")
                .device("b/ready", "sensor", "0")
                .actuators("b/lamp")
                .rules(lines(
                        "rule far; when; rd b/ready ('v', 1); get a/reader ('v', 2); do; put b/lamp ('v', 2); end"))
                .sample(5_000, "a/reader", 1, "")
                .sample(6_000, "a/reader", 2, "")
                .sample(12_000, "b/ready", 1, "")
                .play(20);

        assertThat(played.moves("b/lamp")).containsExactly(2L);
        assertThat(played.lines("a/reader", DeviceLine.Event.TAKE)).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/reader", "a/second"})
    void aDeadDeviceKeepsNoOtherFull(String dead) {
        String live = dead.equals("a/reader") ? "a/second" : "a/reader";
        Played played = door("a/reader", "")
                .eventForGood("a/second")
                .rules(lines("rule second; discard early events; when; get a/second ('v', ?n); rd a/key ('v', 1);"
                        + " do; put a/lamp ('v', ?n); end"))
                .sample(2_000, "a/key", 1, "")
                .fault("at: 4s, do: jam, target: device a/door, for: 4s")
                .fault("at: 4s, do: jam, target: device a/lamp, for: 4s")
                .sample(5_000, dead, 1, "")
                .fault("at: 6s, do: kill, target: device " + dead + ", for: 40s")
                .sample(7_000, "a/key", 0, "")
                .sample(15_000, live, 1, "")
                .play(90);

        assertThat(played.lines(live, DeviceLine.Event.TAKE)).singleElement().matches(take -> take.atUs() < 20_000_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itIsRecordedIfTheRuleThatWasAboutToTakeItFails(boolean leaderChanges) {
        Stage stage = door("a/reader", "")
                .rules(lines("rule note; when; get a/reader ('v', _); do; put a/lamp ('v', 1); end"))
                .fault("at: 2s, do: kill, target: device a/lamp, for: 30s")
                .sample(5_000, "a/reader", 1, "");
        if (leaderChanges) {
            stage.fault("at: 6s, do: kill, target: leader a, for: 5s");
        }

        assertThat(stories(stage.play(60))).containsExactly("discarded");
    }

    private static List<String> stories(Played played) {
        return played.attempts("admit").stream().map(Played::story).toList();
    }

    /** The key is off. */
    private Stage door(String reader, String more) {
        return new Stage(folder)
                .eventForGood(reader)
                .device("a/key", "sensor", "0")
                .actuators("a/door", "a/lamp")
                .rules(lines("rule admit; discard early events; when; get " + reader + " ('v', ?n); rd a/key ('v', 1);"
                        + " do; put a/door ('v', ?n); " + more + " end"));
    }
}
