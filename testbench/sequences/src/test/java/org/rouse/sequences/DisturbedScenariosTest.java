package org.rouse.sequences;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Plays each scenario again for each entry of its logs, with a {@link Disturbance} after that entry. The outputs, holds, alarms, bags and
 * answers must be those of the undisturbed run. So this finds whatever a leader knows and has not logged, or keeps under an old name.
 */
class DisturbedScenariosTest {
    static List<String> scenarios() throws IOException {
        try (Stream<Path> files = Files.list(ShardScenario.FOLDER)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> name.endsWith(".txt") && name.startsWith(System.getProperty("rouse.scenario", "")))
                    .sorted()
                    .toList();
        }
    }

    @ParameterizedTest
    @MethodSource("scenarios")
    void anUndisturbedRunMeetsItsExpectations(String file) throws IOException {
        ShardScenario scenario = new ShardScenario(file);
        ScenarioRun run = new ScenarioRun(scenario, null, 0);

        assertThat(scenario.steps).anyMatch(step -> step.startsWith("expect"));
        assertThat(run.observations.subjectsThatWere(ScenarioRun.NOT_MET))
                .as(String.join("\n", run.timeline))
                .isEmpty();
    }

    @ParameterizedTest
    @MethodSource("scenarios")
    void aFailoverChangesNothing(String file) throws IOException {
        assertUnnoticed(new ShardScenario(file), Disturbance.FAILOVER);
    }

    @ParameterizedTest
    @MethodSource("scenarios")
    void aLeaderFromASnapshotChangesNothing(String file) throws IOException {
        assertUnnoticed(new ShardScenario(file), Disturbance.SNAPSHOT);
    }

    @ParameterizedTest
    @MethodSource("scenarios")
    void aRenameChangesNothing(String file) throws IOException {
        assertUnnoticed(new ShardScenario(file), Disturbance.RENAME);
    }

    private static void assertUnnoticed(ShardScenario scenario, Disturbance disturbance) {
        ScenarioRun undisturbed = new ScenarioRun(scenario, null, 0);
        List<ShardScenario.Listed> listed = scenario.listed.stream()
                .filter(each -> each.after() == disturbance)
                .toList();
        Set<ShardScenario.Listed> seen = new HashSet<>();
        long mostShiftUs = scenario.shiftsUs.getOrDefault(disturbance, disturbance.mostShiftUs);
        List<String> failures = new ArrayList<>();
        List<String> firstTimeline = List.of();
        for (int entry = 1; entry <= undisturbed.entries; entry++) {
            ScenarioRun run = new ScenarioRun(scenario, disturbance, entry);
            for (String difference : run.observations.differencesFrom(undisturbed.observations, mostShiftUs)) {
                List<ShardScenario.Listed> excuses = listed.stream()
                        .filter(each -> difference.startsWith(each.text()))
                        .toList();
                seen.addAll(excuses);
                if (excuses.isEmpty()) {
                    firstTimeline = failures.isEmpty() ? run.timeline : firstTimeline;
                    failures.add("after entry " + entry + ", " + difference);
                }
            }
        }

        assertThat(failures.isEmpty())
                .withFailMessage(
                        "%s differs with a %s:%n%s%nThe first such run:%n%s",
                        scenario, disturbance, String.join("\n", failures), String.join("\n", firstTimeline))
                .isTrue();
        assertThat(seen).as("the listed differences that occur").containsAll(listed);
    }
}
