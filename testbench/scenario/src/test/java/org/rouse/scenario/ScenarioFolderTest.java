package org.rouse.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.rouse.rules.Priority;
import org.rouse.scenario.generation.Generator;
import org.rouse.scenario.generation.Recipe;
import org.rouse.scenario.generation.Workload;
import org.rouse.site.SiteMistakes;

class ScenarioFolderTest {
    private final Scenario small = Generator.generate(Recipe.of(Workload.CAMPUS_PEAK, 2, 1, 5, 1));

    @ParameterizedTest
    @EnumSource(Workload.class)
    void aGeneratedScenarioLoadsAsItWasWritten(Workload workload, @TempDir Path folder) {
        Scenario written = Generator.generate(Recipe.of(workload, 2, 0.5, 200, 3));
        ScenarioFolder.write(written, folder.resolve("first"));
        ScenarioFolder.copy(folder.resolve("first"), folder);

        Scenario loaded = ScenarioFolder.load(ScenarioFolder.inRecord(folder));

        assertThat(loaded.settings()).isEqualTo(written.settings());
        assertThat(loaded.links()).isEqualTo(written.links());
        assertThat(loaded.stimuli()).isNotEmpty().isEqualTo(written.stimuli());
        assertThat(loaded.siteFiles()).isEqualTo(written.siteFiles());
    }

    @Test
    void everyKindOfFaultAndSettingIsReadAndWrittenAgain(@TempDir Path folder) throws IOException {
        ScenarioFolder.write(small, folder);
        Files.writeString(folder.resolve("scenario.yaml"), """
                duration: 1.5m   # a comment
                coordinators: 5
                start: 2027-03-01 14:00
                burst: 150ms
                radio: csma
                hidden: 0.3
                duplicate: 0.01
                faults:
                  - {at: 40s, do: rollback, target: follower b01, for: 30s}
                  - {when: locked smoke:b01, after: 60s, do: jam, target: gateway b01/c02/gw}
                  - when: decided smoke:b01
                    do: override
                    target: device b01/*/lab-1/fan
                  - {at: 0, do: kill, target: coordinators, for: 500ms}
                  - {at: 1s, do: wipe, target: coordinator 5}
                """);
        Files.writeString(
                folder.resolve("requests.jsonl"), "{\"at_ms\": 31000.5, \"key\": \"k1\", \"ops\": \"a\\nb\"}\n\n");

        Scenario loaded = ScenarioFolder.load(folder);
        ScenarioFolder.write(loaded, folder);

        assertThat(loaded.settings().duration()).hasSeconds(90);
        assertThat(loaded.settings().radio().access()).isEqualTo(Settings.Access.CSMA);
        assertThat(loaded.settings().radio().hidden()).isEqualTo(0.3);
        assertThat(loaded.settings().start()).isEqualTo("2027-03-01T14:00:00Z");
        assertThat(loaded.settings().faults())
                .hasSize(5)
                .contains(new Fault(
                        new Fault.Locked("smoke:b01", Duration.ofMinutes(1)),
                        Fault.Action.JAM,
                        new Fault.Gateway("b01/c02/gw"),
                        null));
        assertThat(loaded.requests())
                .containsExactly(new Request(31_000_500, "k1", Duration.ofSeconds(5), Priority.NORMAL, "a\nb"));
        assertThat(ScenarioFolder.load(folder).settings()).isEqualTo(loaded.settings());
        assertThat(ScenarioFolder.load(folder).requests()).isEqualTo(loaded.requests());
    }

    @Test
    void allMistakesAreReportedTogetherWithTheirLines(@TempDir Path folder) throws IOException {
        ScenarioFolder.write(small, folder);
        Files.writeString(folder.resolve("scenario.yaml"), """
                duration: 10
                warmpu: 5s
                faults:
                  - {at: 1s, do: override, target: leader b01}
                  - {when: locked smoke:b1, do: kill, target: coordinator 4}
                radio: cmsa
                hidden: 0.3
                """);
        Files.writeString(folder.resolve("links.csv"), "b01/c01/lab-1/fan,1,20\n", StandardOpenOption.APPEND);
        Files.writeString(folder.resolve("stimuli.csv"), """
                at_ms,device,point,value,expects
                1,b01/c01/lab-1/c02,ppm,5,
                2,b01/c01/lab-1/fan,speed,5,
                -3,b01/c01/lab-1/co2,ppm,5,
                4,b01/c01/lab-1/co2,ppm,5,purge
                """);
        Files.writeString(folder.resolve("requests.jsonl"), "{\"at_ms\": 1, \"ops\": \"\"}\n{\"at_ms\"\n");

        assertThatThrownBy(() -> ScenarioFolder.load(folder))
                .isInstanceOf(SiteMistakes.class)
                .hasMessageContainingAll(
                        "scenario.yaml:1: 'duration' is '10', which is not a length of time",
                        "did you mean warmup?",
                        "scenario.yaml:4: 'do' is 'override'",
                        "did you mean smoke:b01?",
                        "scenario.yaml:5: 'target'",
                        "scenario.yaml:6: 'radio' is 'cmsa', which is neither queue nor csma",
                        "scenario.yaml:7: 'hidden'",
                        "links.csv:269: device 'b01/c01/lab-1/fan' has a row already",
                        "stimuli.csv:2: device 'b01/c01/lab-1/c02' is not in the site; did you mean",
                        "stimuli.csv:3: point 'speed' has the role actuator",
                        "stimuli.csv:4: at_ms",
                        "stimuli.csv:5: expects names 'purge'",
                        "requests.jsonl:1: key is missing",
                        "requests.jsonl:2: this is not JSON");
    }

    @Test
    void filesThatAreNotYamlMappingsAreMistakes(@TempDir Path folder) throws IOException {
        ScenarioFolder.write(small, folder);
        for (String text :
                List.of("", "- 1", "duration: [", "duration: 1s\nfaults: [[1], 2]", "duration: {a: 1}", "a: \"")) {
            Files.writeString(folder.resolve("scenario.yaml"), text);
            assertThatThrownBy(() -> ScenarioFolder.load(folder)).as(text).isInstanceOf(SiteMistakes.class);
        }
    }
}
