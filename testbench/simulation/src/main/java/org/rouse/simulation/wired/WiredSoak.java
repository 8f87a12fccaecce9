package org.rouse.simulation.wired;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.scenario.generation.Dice;
import org.rouse.simulation.soak.Soak;
import org.rouse.simulation.wired.PlantHistory.Command;
import org.rouse.simulation.wired.PlantHistory.Trouble;
import org.rouse.site.SiteFiles;

/** Plays and judges one seed's plant room: its start, a busy time with faults, and then calm until every time bound has passed. */
public final class WiredSoak {
    private static final long SECOND_US = 1_000_000;
    private static final long JOINING_US = 2 * SECOND_US;
    /** Long enough for the start to be judged before any fault. */
    private static final long QUIET_US = 3 * SECOND_US;

    private static final long BUSY_US = 30 * SECOND_US;
    /** A request's deadline, and the longest hold after that. */
    private static final long LAST_REQUEST_US = 10 * SECOND_US;

    private static final long LONGEST_CALM_US = 90 * SECOND_US;
    private static final int SEEDS_A_DRILL = 5;

    /** What a room's equipment speaks. */
    public enum Bus {
        MODBUS,
        BACNET
    }

    private WiredSoak() {}

    /** With a folder, it also writes the site there, and the story of the run with its findings. */
    public static Soak.Verdict run(Bus bus, long seed, @Nullable Path out) {
        return Soak.caught(seed, () -> {
            Dice dice = new Dice(seed);
            PlantRoom room = new PlantRoom(dice.split(), bus);
            Dice doubts = new Dice(~seed);
            room.drives.forEach(drive -> drive.drawRecovery(doubts));
            PlantRun plant = new PlantRun(room, seed);
            try {
                int faults = play(plant, dice, doubts);
                List<String> findings = PlantJudge.findings(plant.history);
                plant.room.controllers.forEach(
                        drawn -> findings.addAll(SlotJudge.findings(plant.history, drawn, plant.controller(drawn))));
                if (findings.isEmpty() && seed % SEEDS_A_DRILL == 0 && hasOutlastedItsBounds(plant)) {
                    findings.addAll(PlantDrills.findings(plant));
                }
                plant.story.addAll(findings);
                return new Soak.Verdict(seed, findings, plant.commits, plant.aborts, faults);
            } finally {
                if (out != null) {
                    write(plant.room.files(), plant.story, out);
                }
            }
        });
    }

    private static int play(PlantRun plant, Dice dice, Dice doubts) {
        plant.room.equipment().forEach(drive -> plant.sense(drive, 0));
        plant.site.start();
        long startUs = plant.clock.nowUs();
        plant.history.troubles.add(new Trouble(Trouble.Kind.OUTAGE, null, 0, startUs + JOINING_US));
        plant.room.controllers.forEach(drawn -> plant.history.troubles.add(
                new Trouble(Trouble.Kind.OUTAGE, drawn.name, 0, startUs + JOINING_US + drawn.learningUs())));
        PlantClients clients = new PlantClients(plant, dice.split());
        long busyUntilUs = startUs + QUIET_US + BUSY_US;
        PlantFaults faults = new PlantFaults(plant, dice.split(), clients.plan(startUs + QUIET_US, busyUntilUs));
        faults.plan();
        faults.planADeathAtAStart(doubts, busyUntilUs);
        clients.watch();
        long quietFromUs =
                plant.history.troubles.stream().mapToLong(Trouble::toUs).reduce(busyUntilUs, Math::max);
        plant.clock.advance(quietFromUs + LAST_REQUEST_US - plant.clock.nowUs());
        while (!hasOutlastedItsBounds(plant) && plant.clock.nowUs() < quietFromUs + LONGEST_CALM_US) {
            plant.clock.advance(SECOND_US);
        }
        plant.history.endUs = plant.clock.nowUs();
        clients.findDroppedParts();
        return faults.count();
    }

    private static boolean hasOutlastedItsBounds(PlantRun plant) {
        long nowUs = plant.clock.nowUs();
        long lastUs = plant.history.commands.stream()
                .mapToLong(Command::proposedUs)
                .max()
                .orElse(0);
        return plant.history.outputs.stream().allMatch(output -> {
            Calm calm = new Calm(plant.history, output.name().device(), output.writeUs());
            return calm.isWholeAt(nowUs) && nowUs > lastUs + calm.boundUs();
        });
    }

    static void write(SiteFiles site, List<String> story, Path folder) {
        try {
            for (Map.Entry<String, String> file : site.files().entrySet()) {
                Path path = folder.resolve("site").resolve(file.getKey());
                Files.createDirectories(path.getParent());
                Files.writeString(path, file.getValue());
            }
            Files.write(folder.resolve("story.txt"), story);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
