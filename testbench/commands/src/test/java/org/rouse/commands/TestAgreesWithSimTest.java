package org.rouse.commands;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.rouse.gateway.Protocol;
import org.rouse.record.DeviceLine;
import org.rouse.record.RunRecord;
import org.rouse.rules.Owners;
import org.rouse.scenario.ScenarioFolder;
import org.rouse.sequences.SiteTests;
import org.rouse.sequences.TestOutcome;
import org.rouse.simulation.Simulation;
import org.rouse.site.Point;
import org.rouse.site.Site;
import org.rouse.site.SiteDevice;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.tuples.Tuple;

/** Plays a random story in the simulation, on calm links, and has {@code rouse test} expect every output and firing of its record. */
class TestAgreesWithSimTest {
    private static final int SEEDS = Integer.getInteger("seeds", 2);
    private static final int STEPS = 20;
    private static final LocalDateTime START = LocalDateTime.of(2027, 1, 18, 21, 56);

    /** No timer of the examples runs out within two seconds of a step or a look, where the radio's delay would decide. */
    private static final long STEP_S = 23;

    private static final long LOOK_S = 18;
    private static final long FIRST_S = 5 * STEP_S;

    @TempDir
    Path folder;

    private final StringBuilder stimuli = new StringBuilder("at_ms,device,point,value,expects\n");
    private final List<String> faults = new ArrayList<>();
    private final List<String> givens = new ArrayList<>();

    static Stream<Arguments> stories() {
        return Stream.of(
                        "airlock",
                        "isolation-room",
                        "lab-purge",
                        "lead-lag",
                        "night-schedule",
                        "occupancy",
                        "pump-and-valve",
                        "smoke-control",
                        "timed-override")
                .flatMap(example -> IntStream.rangeClosed(1, SEEDS).mapToObj(seed -> Arguments.of(example, seed)));
    }

    @ParameterizedTest
    @MethodSource("stories")
    void aTestSeesTheOutputsAndFiringsThatTheSimulationRecords(String example, int seed) throws IOException {
        SiteFiles files = SiteFiles.read(Path.of("../../examples/hospital", example, "site"));
        Files.createDirectories(folder.resolve("site/rules"));
        for (Map.Entry<String, String> file : files.files().entrySet()) {
            Files.writeString(folder.resolve("site/" + file.getKey()), file.getValue());
        }
        Site site = SiteLoader.load(files);
        draw(site, new SplittableRandom(seed));
        Files.writeString(folder.resolve("stimuli.csv"), stimuli);
        Files.writeString(
                folder.resolve("links.csv"),
                site.devices().stream()
                        .map(device -> device.name() + ",1,0\n")
                        .collect(Collectors.joining("", "device,hops,loss\n", "")));
        Files.writeString(
                folder.resolve("scenario.yaml"),
                "seed: %d\nstart: %s:00Z\nwarmup: 0s\nduration: %ds\nfaults: %s\n"
                        .formatted(seed, START, atS(givens.size()), faults));
        RunRecord record =
                Simulation.run(ScenarioFolder.load(folder), Protocol.WAKE_AWARE, progress -> {}, campus -> {});
        Files.writeString(folder.resolve("site/story.test"), script(site, record));

        TestOutcome outcome = SiteTests.run(folder.resolve("site"), "").get(0);

        assertThat(outcome.passed())
                .as("%s, seed %d: %s", example, seed, outcome.text(true))
                .isTrue();
    }

    private void draw(Site site, SplittableRandom random) {
        while (givens.size() < STEPS) {
            SiteDevice device = site.devices().get(random.nextInt(site.devices().size()));
            Point point = device.points().get(0);
            long atS = atS(givens.size());
            if (random.nextInt(12) == 0) {
                faults.add(
                        "{at: %ds, do: override, target: device %s, for: %ds}".formatted(atS, device.name(), STEP_S));
                givens.addAll(List.of(device.name() + " is overridden", device.name() + " is ok"));
            } else if (point.role() != Point.Role.ACTUATOR) {
                String value = point.type() == Point.Type.BOOLEAN
                        ? String.valueOf(random.nextBoolean())
                        : String.valueOf(random.nextInt(
                                point.min() == null ? 0 : point.min().intValue(),
                                point.max() == null ? 9 : point.max().intValue() * 2 / 3));
                stimuli.append("%d,%s,%s,%s,\n".formatted(atS * 1000, device.name(), point.name(), value));
                givens.add("%s (\"%s\", %s)".formatted(device.name(), point.name(), value));
            }
        }
    }

    private String script(Site site, RunRecord record) {
        List<String> lines =
                new ArrayList<>(List.of("test \"story\"", at(0), at(FIRST_S - 1), "expect no alarm repeat"));
        for (int step = 0; step < givens.size(); step++) {
            long lookUs = (atS(step) + LOOK_S) * 1_000_000;
            long lastLookUs = lookUs - STEP_S * 1_000_000;
            lines.addAll(List.of(at(atS(step)), "given " + givens.get(step), at(atS(step) + LOOK_S)));
            record.transactions().stream()
                    .filter(attempt -> attempt.committed()
                            && attempt.rule() != null
                            && !Owners.isChore(attempt.rule())
                            && attempt.decidedUs() > lastLookUs
                            && attempt.decidedUs() <= lookUs)
                    .forEach(attempt -> lines.add("expect firing of " + attempt.rule()));
            site.rules().forEach(rule -> lines.add("expect no firing of " + rule.name()));
            for (SiteDevice device : site.devices()) {
                Point point = device.points().get(0);
                if (point.role() == Point.Role.ACTUATOR) {
                    lines.add("expect " + device.name() + " "
                            + record.devices().stream()
                                    .filter(line -> line.event() == DeviceLine.Event.ACT
                                            && line.device().equals(device.name())
                                            && line.atUs() <= lookUs)
                                    .map(line -> requireNonNull(line.tuple()))
                                    .reduce(
                                            Tuple.point(point.name(), requireNonNull(point.initial())),
                                            (older, newer) -> newer));
                }
            }
        }
        return String.join("\n", lines) + "\nend\n";
    }

    private static long atS(int step) {
        return FIRST_S + step * STEP_S;
    }

    private static String at(long seconds) {
        return "at " + START.plusSeconds(seconds).toString().replace('T', ' ');
    }
}
