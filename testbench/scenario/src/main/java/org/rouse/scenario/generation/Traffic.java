package org.rouse.scenario.generation;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.rouse.tuples.Value;

/** A campus's everyday stimuli. Rooms cause 55% of the firings if they can, and doors and call points the rest. */
final class Traffic {
    private static final double PEAK_FIRINGS_A_CELL = 2000.0 / 300;
    private static final double ROOM_SHARE = 0.55;
    private static final double ROOM_STAYS_MS = 1000;
    private static final double BUSIEST_ROOM = 0.88;
    private static final double BUSIEST_EVENT_AT_PEAK = 3;

    private final Dice dice;
    private final Timetable timetable;
    private final Map<Zone, List<Timetable.Rate>> rates = new HashMap<>();

    private Traffic(Dice dice, Timetable timetable) {
        this.dice = dice;
        this.timetable = timetable;
    }

    static void add(Recipe recipe, Campus campus, Dice dice, Timetable timetable) {
        Traffic traffic = new Traffic(dice, timetable);
        Map<Boolean, List<Zone>> byRoom = campus.zones().stream()
                .sorted(Comparator.comparingDouble(Zone::weight).reversed())
                .collect(Collectors.partitioningBy(Zone::isRoom));
        for (Recipe.Phase phase : recipe.phases()) {
            double total = phase.load() * PEAK_FIRINGS_A_CELL * recipe.cells();
            double ofRooms = traffic.divide(total * ROOM_SHARE, requireNonNull(byRoom.get(true)), BUSIEST_ROOM, phase);
            double busiestEvent = BUSIEST_EVENT_AT_PEAK * Math.max(1, phase.load());
            traffic.divide(total - ofRooms, requireNonNull(byRoom.get(false)), busiestEvent, phase);
        }
        campus.zones().forEach(traffic::play);
        double periodS = recipe.load() >= 0.05 ? 60 : 600;
        campus.thermometers().forEach(thermometer -> traffic.measure(thermometer, periodS, recipe.endMs()));
    }

    /** Shares a rate out by weight, heaviest first, passing on what is above the cap. Returns how much found a place. */
    private double divide(double rate, List<Zone> heaviestFirst, double cap, Recipe.Phase phase) {
        double weightLeft = heaviestFirst.stream().mapToDouble(Zone::weight).sum();
        double placed = 0;
        for (Zone zone : heaviestFirst) {
            double share = Math.max(0, Math.min(cap, (rate - placed) * zone.weight() / weightLeft));
            rates.computeIfAbsent(zone, any -> new ArrayList<>()).add(new Timetable.Rate(phase.untilMs(), share));
            placed += share;
            weightLeft -= zone.weight();
        }
        return placed;
    }

    private void play(Zone zone) {
        String name = zone.name();
        List<Timetable.Rate> own = requireNonNull(rates.get(zone));
        switch (zone.kind()) {
            case LAB -> playLab(name, own);
            case WARD -> playWard(name, own);
            case DOOR -> timetable.addEvents(timetable.draw(own, 0), name + "/reader", "badge", "admit:" + name);
            case CALL -> timetable.addEvents(timetable.draw(own, 0), name + "/button", "pressed", "summon:" + name);
        }
    }

    /** The hood stops now and then, and such changes fire nothing, so a lab changes a little more often than it fires. */
    private void playLab(String lab, List<Timetable.Rate> firings) {
        List<Timetable.Rate> changes = firings.stream()
                .map(rate -> new Timetable.Rate(rate.untilMs(), Math.min(0.97, 1.08 * rate.aSecond())))
                .toList();
        boolean stuffy = false;
        boolean hoodRuns = true;
        boolean purging = false;
        for (long atMs : timetable.draw(changes, ROOM_STAYS_MS)) {
            boolean hoodChanges = dice.chance(hoodRuns ? 0.03 : 0.8);
            hoodRuns ^= hoodChanges;
            stuffy ^= !hoodChanges;
            boolean shouldPurge = stuffy && (hoodRuns || purging);
            List<String> expects =
                    shouldPurge == purging ? List.of() : List.of((shouldPurge ? "purge:" : "settle:") + lab);
            purging = shouldPurge;
            if (hoodChanges) {
                timetable.add(atMs, lab + "/hood", "running", Value.of(hoodRuns), expects);
            } else {
                int ppm = stuffy ? dice.between(1001, 2400) : dice.between(420, 799);
                timetable.add(atMs, lab + "/co2", "ppm", Value.of(ppm), expects);
            }
        }
    }

    private void playWard(String ward, List<Timetable.Rate> firings) {
        List<Long> timesMs = timetable.draw(firings, ROOM_STAYS_MS);
        for (int index = 0; index < timesMs.size(); index++) {
            boolean enters = index % 2 == 0;
            List<String> expects = List.of((enters ? "occupied:" : "vacant:") + ward);
            timetable.add(timesMs.get(index), ward + "/presence", "present", Value.of(enters), expects);
        }
    }

    private void measure(String thermometer, double periodS, long endMs) {
        for (long atMs : timetable.draw(List.of(new Timetable.Rate(endMs, 1 / periodS)), periodS * 500)) {
            timetable.add(
                    atMs, thermometer, "celsius", Value.of(BigDecimal.valueOf(dice.between(180, 260), 1)), List.of());
        }
    }
}
