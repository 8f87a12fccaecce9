package org.rouse.simulation.cases;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.coordinator.recovery.RecoveryOrders;
import org.rouse.messages.proto.Disable;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.record.FaultLine;
import org.rouse.simulation.SimulatedCampus;
import org.rouse.site.SiteFiles;

/** Matches around a pause or an edit, most of them with a timer. */
class PausedTimersTest {
    private final Path folder;

    PausedTimersTest(@TempDir Path folder) {
        this.folder = folder;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMatchThatWasDueBeforeAnEditInAPauseIsMissedHoweverSoonItEnds(boolean failsOver) {
        Stage stage = pausedFrom10To40("rd a/x (\"v\", > 0)", failsOver)
                .sample(12_000, "a/x", 1, "")
                .at(38_000, this::edit)
                .sample(48_000, "a/x", 0, "");

        assertThat(stories(stage)).containsExactly("missed");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "rd a/x (\"v\", > 0) | false",
                "rd a/x (\"v\", > 0) | true",
                "rd a/x (\"v\", ?a); rd a/y (\"v\", ?b); if ?a > ?b | false",
                "rd a/x (\"v\", ?a); rd a/y (\"v\", ?b); if ?a > ?b | true"
            })
    void aMatchThatBeganWhileItsWipedSensorWaitedToJoinMayHaveBeenMissed(String when, boolean failsOver) {
        Stage stage = pausedFrom10To40(when, failsOver)
                .fault("at: 15s, do: wipe, target: device a/x, for: 5s")
                .sample(25_000, "a/x", 1, "")
                .sample(50_000, "a/x", 0, "");

        assertThat(stories(stage)).containsExactly("may have missed [a/x]");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoShortMatchesAroundASensorsWipeAreNoSureMiss(boolean failsOver) {
        Stage stage = pausedFrom10To40("none a/x (\"v\", 0)", failsOver)
                .sample(8_000, "a/x", 1, "")
                .fault("at: 11s, do: wipe, target: device a/x, for: 5s")
                .sample(13_000, "a/x", 0, "")
                .sample(38_000, "a/x", 2, "")
                .sample(48_000, "a/x", 0, "");

        assertThat(stories(stage)).containsExactly("may have missed [a/x]");
    }

    @Test
    void aMatchWhoseSensorDiedInThePauseSaysWhyItIsNotTried() {
        Stage stage = pausedFrom10To40("rd a/x (\"v\", > 0); or a/y (\"v\", > 0)", false)
                .sample(30_000, "a/y", 1, "")
                .fault("at: 32s, do: kill, target: device a/y");

        assertThat(stories(stage)).containsExactly("unreachable");
    }

    @Test
    void lateReadingsOfAPausedBuildingMakeNoMatchWithWhatAnotherHoldsAtTheirArrival() {
        Played played = pausedFrom10To40("rd a/y (\"v\", > 0)", false)
                .actuators("b/fan")
                .rules(
                        "bag b/mode; rule vent; when; rd b/mode (\"on\"); rd a/x (\"v\", > 0); do; put b/fan (\"v\", 1); end")
                .fault("at: 5s, do: jam, target: device a/x, for: 25s")
                .sample(12_000, "a/x", 1, "")
                .sample(18_000, "a/x", 0, "")
                .request(24_000, "on", 5_000, "put b/mode (\"on\")")
                .play(120);

        assertThat(played.attempts("vent")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"18000, false, 0", "35000, false, 1", "35000, true, 1"})
    void aLateMatchFromBeforeAnEditIsOnRecordIfItLastedItsTime(int endsMs, boolean failsOver, int records) {
        assertThat(stories(editedWhileUnheard("", endsMs, failsOver))).hasSize(records);
    }

    @Test
    void aLateMatchOnTwoBagsFromBeforeAnEditIsOnRecordUnderTheNextLeader() {
        String other = "; rd a/y (\"v\", 0)";
        assertThat(stories(editedWhileUnheard(other, 35_000, true))).hasSize(1);
    }

    @Test
    void aLateMatchOnTwoBagsFromBeforeAnEditIsOnRecord() {
        assertThat(stories(editedWhileUnheard("; rd a/y (\"v\", 0)", 35_000, false)))
                .hasSize(1);
    }

    @Test
    void readingsOfTwoPointsFromBeforeAnEditKeepTheirOrder() {
        Stage stage = room("when; rd a/x (\"v\", > 0); rd a/x (\"w\", > 0)")
                .withSensor("a/x", "w")
                .fault("at: 5s, do: jam, target: device a/x, for: 35s")
                .sample(12_000, "a/x", "w", 1)
                .sample(14_000, "a/x", "v", 1)
                .sample(16_000, "a/x", "v", 0)
                .sample(18_000, "a/x", "w", 0)
                .sample(20_000, "a/x", "w", 1)
                .sample(22_000, "a/x", "w", 0)
                .sample(24_000, "a/x", "v", 1)
                .sample(26_000, "a/x", "v", 0)
                .at(33_000, this::edit);

        assertThat(stories(stage)).containsExactly("missed");
    }

    @Test
    void readingsOfTwoSensorsFromBeforeAnEditMakeNoFalseMiss() {
        Stage stage = room("when; rd a/x (\"v\", > 0); rd a/y (\"v\", > 0)")
                .fault("at: 5s, do: jam, target: device a/x, for: 35s")
                .fault("at: 5s, do: jam, target: device a/y, for: 35s")
                .sample(12_000, "a/y", 1, "")
                .sample(14_000, "a/y", 0, "")
                .sample(24_000, "a/x", 1, "")
                .sample(26_000, "a/x", 0, "")
                .at(33_000, this::edit);

        assertThat(stories(stage)).doesNotContain("missed");
    }

    @Test
    void aMatchOfTwoSensorsFromBeforeAnEditIsMissed() {
        Stage stage = room("when; rd a/x (\"v\", > 0); rd a/y (\"v\", > 0)")
                .fault("at: 5s, do: jam, target: device a/x, for: 35s")
                .fault("at: 5s, do: jam, target: device a/y, for: 35s")
                .sample(2_000, "a/x", 1, "")
                .sample(6_000, "a/x", 0, "")
                .sample(9_000, "a/y", 1, "")
                .sample(11_000, "a/y", 0, "")
                .sample(14_000, "a/y", 1, "")
                .sample(18_000, "a/x", 1, "")
                .sample(23_000, "a/x", 0, "")
                .sample(27_000, "a/y", 0, "")
                .at(33_000, this::edit);

        assertThat(stories(stage)).containsExactly("missed");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTimerCountsFromTheEditThoughItsReadingIsOlder(boolean failsOver) {
        Played played = editedWhileUnheard("", 100_000, failsOver).play(120);

        assertThat(played.commits("purge")).singleElement().matches(commit -> commit.begunUs() >= 54_000_000);
    }

    @Test
    void aMatchThatAnUnpoweredAlternativeCarriedIntoAPauseHasNoUnmarkedRepeat() {
        Stage stage = room("when; rd a/x (\"v\", > 0); or a/y (\"v\", > 0)")
                .fault("at: 10s, do: jam, target: device a/y, for: 46s")
                .sample(12_000, "a/y", 2, "")
                .sample(15_700, "a/x", 2, "")
                .sample(18_100, "a/x", 0, "")
                .sample(21_100, "a/y", 0, "")
                .sample(41_400, "a/x", 1, "")
                .fault("at: 42s, do: kill, target: device a/y, for: 10300ms")
                .sample(43_600, "a/y", 1, "")
                .sample(51_600, "a/x", 0, "")
                .at(54_000, PausedTimersTest::pause)
                .at(61_000, PausedTimersTest::resume);

        assertThat(stories(stage)).containsOnlyOnce("committed").doesNotContain("missed");
    }

    @Test
    void aMatchThatAnAlternativeMayHaveCarriedBeforeItJoinedAgainHasNoUnmarkedRepeat() {
        Stage stage = room("when; rd a/x (\"v\", > 0); or a/y (\"v\", > 0)")
                .fault("at: 19s, do: kill, target: device a/y, for: 37s")
                .at(20_000, PausedTimersTest::pause)
                .at(26_000, PausedTimersTest::resume)
                .sample(35_000, "a/x", 1, "")
                .sample(48_000, "a/y", 1, "")
                .sample(54_000, "a/x", 0, "");

        assertThat(stories(stage)).containsExactly("committed", "may be a repeat [a/y]");
    }

    @Test
    void anEditBlamesNoHealthySensorThatWasYetToBeAsked() {
        Stage stage = room("when; rd a/x (\"v\", > 0); or a/y (\"v\", > 0)")
                .at(14_000, PausedTimersTest::disable)
                .sample(24_000, "a/x", 1, "")
                .sample(36_000, "a/y", 1, "")
                .at(44_000, this::edit);

        assertThat(stage.play(120).attempts("purge"))
                .isNotEmpty()
                .allMatch(attempt -> attempt.doubt().unheard().isEmpty());
    }

    @Test
    void aMatchFromBeforeAnEditIsOnRecordThoughItEndsOnlyAfterItsReadingHasCome() {
        Stage stage = room("when for 10s; rd a/x (\"v\", ?x > 0)")
                .fault("at: 3s, do: jam, target: device a/x, for: 35s")
                .sample(12_000, "a/x", 2, "")
                .at(33_000, this::edit)
                .sample(38_300, "a/x", 3, "")
                .sample(42_000, "a/x", 0, "");

        assertThat(stories(stage)).containsExactly("may have missed [a/x]");
    }

    @Test
    void aMatchFromBeforeAnEditIsOnRecordThoughItEndsUnderTheNextLeader() {
        Stage stage = room("when for 16s; rd a/x (\"v\", ?x > 0)")
                .fault("at: 3s, do: jam, target: device a/x, for: 35s")
                .sample(12_000, "a/x", 2, "")
                .at(33_000, this::edit)
                .sample(38_300, "a/x", 3, "")
                .fault("at: 42s, do: kill, target: leader a, for: 5s")
                .sample(47_000, "a/x", 0, "");

        assertThat(stories(stage)).containsExactly("may have missed [a/x]");
    }

    @Test
    void aLateMatchFromBeforeAnEditIsOnRecordThoughAnotherAlternativeFitsNow() {
        Stage stage = room("when; rd a/x (\"v\", > 0); or a/y (\"v\", > 0)")
                .fault("at: 5s, do: jam, target: device a/x, for: 45s")
                .sample(12_000, "a/x", 1, "")
                .sample(16_000, "a/x", 0, "")
                .sample(25_000, "a/y", 1, "")
                .at(38_000, this::edit);

        assertThat(stories(stage)).contains("may have missed [a/x]");
    }

    @Test
    void aMatchThatCameDueInAPauseIsOnRecordThoughAnEditStopsItsNextTimer() {
        Stage stage = pausedFrom10To40("rd a/x (\"v\", > 0)", false)
                .sample(5_000, "a/x", 1, "")
                .at(48_000, this::edit)
                .sample(52_000, "a/x", 0, "");

        assertThat(stories(stage)).hasSize(1).allMatch(story -> story.contains("missed"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"?v", "1"})
    void aReadingThatIsHeldUpUntilItsBuildingIsPausedIsOnRecordInAnother(String value) {
        Stage stage = new Stage(folder)
                .device("b/y", "sensor", "0")
                .actuators("b/fan")
                .device("a/x", "sensor", "0")
                .rules("rule purge; priority safety; when; rd b/y (\"v\", ?v > 0); rd a/x (\"v\", " + value
                        + "); do; put b/fan (\"v\", 80); end")
                .fault("at: 8s, do: jam, target: device a/x, for: 42s")
                .sample(12_000, "b/y", 1, "")
                .sample(18_000, "a/x", 1, "")
                .sample(24_000, "a/x", 0, "")
                .sample(30_000, "b/y", 0, "")
                .at(44_000, PausedTimersTest::pause)
                .at(68_000, PausedTimersTest::resume);

        assertThat(stories(stage)).containsExactly("may have missed [a/x]");
    }

    private Stage editedWhileUnheard(String alsoWhen, int endsMs, boolean failsOver) {
        Stage stage = room("when for 16s; rd a/x (\"v\", > 0)" + alsoWhen)
                .fault("at: 5s, do: jam, target: device a/x, for: 45s")
                .sample(12_000, "a/x", 1, "")
                .sample(endsMs, "a/x", 0, "")
                .at(38_000, this::edit);
        return failsOver ? stage.fault("at: 41s, do: kill, target: leader a, for: 5s") : stage;
    }

    private Stage room(String when) {
        return new Stage(folder)
                .device("a/x", "sensor", "0")
                .device("a/y", "sensor", "0")
                .actuators("a/fan")
                .rules("rule purge; priority safety; " + when + "; do; put a/fan (\"v\", 80); end");
    }

    private Stage pausedFrom10To40(String when, boolean failsOver) {
        Stage stage = room("when for 16s; " + when)
                .at(10_000, PausedTimersTest::pause)
                .at(40_000, PausedTimersTest::resume);
        return failsOver ? stage.fault("at: 43s, do: kill, target: leader a, for: 5s") : stage;
    }

    static void pause(SimulatedCampus campus) {
        campus.note(FaultLine.Target.BUILDING, "a", "pause", true);
        CompletableFuture<?> unused = orders(campus).pause(List.of("a"), "ann", "a drill");
    }

    private static void disable(SimulatedCampus campus) {
        ShardRequest request = ShardRequest.newBuilder()
                .setDisable(Disable.newBuilder().setRule("purge").setBy("ann").setForMs(600_000))
                .build();
        campus.note(FaultLine.Target.RULE, "purge", "disable", true);
        CompletableFuture<?> unused = campus.request("a", request);
    }

    static void resume(SimulatedCampus campus) {
        CompletableFuture<?> unused = orders(campus)
                .compare(List.of("a"), false)
                .thenCompose(found -> orders(campus)
                        .resume("a", requireNonNull(found.get("a")).getPause().getEpoch(), "ann"))
                .thenRun(() -> campus.note(FaultLine.Target.BUILDING, "a", "pause", false));
    }

    private static RecoveryOrders orders(SimulatedCampus campus) {
        return new RecoveryOrders(campus.node("coordinator-1").orElseThrow());
    }

    private void edit(SimulatedCampus campus) {
        Map<String, String> files =
                new TreeMap<>(SiteFiles.read(folder.resolve("site")).files());
        files.replaceAll((name, text) -> text.replace("safety;", "safety; deadline 5001ms;"));
        campus.note(FaultLine.Target.RULE, "purge", "edit", true);
        CompletableFuture<?> unused = campus.apply(SiteFiles.of(files), 1)
                .thenRun(() -> campus.note(FaultLine.Target.RULE, "purge", "edit", false));
    }

    private static List<String> stories(Stage stage) {
        return stage.play(120).attempts("purge").stream().map(Played::story).toList();
    }
}
