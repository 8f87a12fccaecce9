package org.rouse.scenario.generation;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Link;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Settings;
import org.rouse.site.Place;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.tuples.Value;

/** Makes one of the reference scenarios. One recipe always gives the same one. */
public final class Generator {
    private static final long ALARM_MS = 25_000;
    private static final long STORM_PERIOD_MS = 30_000;
    private static final List<String> DATA_CENTRES = List.of("dc-1", "dc-2", "dc-3");
    private static final List<String> ROOMS_OF_A_SITE = List.of("a", "b", "c");
    private static final Duration BETWEEN_DATA_CENTRES = Duration.ofMillis(6);
    private static final Duration TO_A_SITE = Duration.ofMillis(20);
    private static final int GATES = 50;
    private static final long RUSH_PERIOD_MS = 20_000;

    private final Recipe recipe;
    private final Dice dice;
    private final SiteSheets sheets;
    private final Estate estate;
    private final Campus campus;
    private final Timetable timetable;
    private final List<Fault> faults = new ArrayList<>();

    private Generator(Recipe recipe) {
        this.recipe = recipe;
        this.dice = new Dice(recipe.seed());
        this.sheets = new SiteSheets(dice, recipe.allowanceUa());
        this.estate = recipe.workload().hasSites() ? Estate.healthSystem(recipe, dice) : Estate.campus(recipe);
        this.campus = new Campus(recipe, estate, dice, sheets);
        this.timetable = new Timetable(dice);
    }

    public static Scenario generate(Recipe recipe) {
        Generator generator = new Generator(recipe);
        switch (recipe.workload()) {
            case HEALTH_SYSTEM_FAILOVER -> generator.healthSystemFailover();
            case CAMPUS_PEAK, HEALTH_SYSTEM -> generator.campusPeak();
            case FAILOVER_PEAK -> generator.failoverPeak();
            case STORM -> generator.storm();
            case HOT_TUPLE -> generator.hotTuple();
        }
        return generator.scenario();
    }

    private void campusPeak() {
        Traffic.add(recipe, campus, dice, timetable);
        alarm("b01", (Recipe.WARMUP_MS + recipe.endMs()) / 2, recipe.seconds() * 450L, true);
        // Every other hospital has a fire too, one after another, so that some fall into the faults of a bad day.
        List<String> firsts = estate.firstBuildingOfEachHospital();
        for (int index = 1; index < firsts.size(); index++) {
            long perMille = 500 + 300L * index / firsts.size();
            alarm(firsts.get(index), Recipe.WARMUP_MS + recipe.seconds() * perMille, recipe.seconds() * 190L, true);
        }
    }

    private void healthSystemFailover() {
        campusPeak();
        Fault.At start = new Fault.At(Duration.ofMillis(Recipe.WARMUP_MS + recipe.seconds() * 250L));
        Duration lasts = Duration.ofMillis(recipe.seconds() * 500L);
        faults.add(new Fault(
                start,
                Fault.Action.KILL,
                new Fault.Room(new Place(Place.DATA_CENTRES, dice.pick(DATA_CENTRES))),
                lasts));
        dice.pick(estate.sites(), 2)
                .forEach(site -> faults.add(new Fault(start, Fault.Action.CUT, new Fault.SiteLine(site), lasts)));
        estate.sites()
                .forEach(site -> faults.add(new Fault(
                        start, recipe.fault(), new Fault.Room(new Place(site, dice.pick(ROOMS_OF_A_SITE))), lasts)));
    }

    private Settings spreadOut(Settings settings) {
        List<Place> places = new ArrayList<>();
        DATA_CENTRES.forEach(room -> places.addAll(Collections.nCopies(3, new Place(Place.DATA_CENTRES, room))));
        estate.sites().forEach(site -> ROOMS_OF_A_SITE.forEach(room -> places.add(new Place(site, room))));
        return settings.withWire(new Settings.Wire(BETWEEN_DATA_CENTRES, 0))
                .withGeography(new Settings.Geography(places, TO_A_SITE));
    }

    private void failoverPeak() {
        Traffic.add(recipe, campus, dice, timetable);
        String building = campus.smokeDampers().containsKey("b02") ? "b02" : "b01";
        Recipe.need(
                campus.floors().contains(building + "/c02"),
                "failover-peak needs two cells in " + building + "; raise --cells or lower --buildings");
        strikeDuringAlarm(building, 150, new Fault.Leader(building));
        strikeDuringAlarm(building, 600, new Fault.Gateway(SiteSheets.gatewayOf(building + "/c02")));
    }

    private void strikeDuringAlarm(String building, long perMille, Fault.Target target) {
        long atMs = Recipe.WARMUP_MS + recipe.seconds() * perMille;
        alarm(building, atMs, recipe.seconds() * 400L, true);
        faults.add(new Fault(
                new Fault.Locked("smoke:" + building, Duration.ofMillis(atMs)),
                recipe.fault(),
                target,
                Duration.ofMillis(recipe.seconds() * 1000L / 3)));
    }

    /** Alarms count as expected from a minute after the dead damper is back. */
    private void storm() {
        long halfMs = recipe.endMs() / 2;
        sheets.links().replaceAll((device, link) -> new Link(link.hops(), 0.2));
        for (long atMs = Recipe.WARMUP_MS; atMs < recipe.endMs() - STORM_PERIOD_MS; atMs += STORM_PERIOD_MS) {
            alarm("b01", atMs, ALARM_MS, atMs > halfMs + 60_000);
        }
        String dead = requireNonNull(campus.smokeDampers().get("b01")).get(7);
        faults.add(new Fault(
                new Fault.At(Duration.ZERO), Fault.Action.KILL, new Fault.Devices(dead), Duration.ofMillis(halfMs)));
    }

    private void hotTuple() {
        String counter = "b01/c01/lobby/counter";
        sheets.device(counter, 1, "count,slot,number,,,0");
        List<Timetable.Rate> rates = recipe.phases().stream()
                .map(phase -> new Timetable.Rate(phase.untilMs(), 0.4 * phase.load()))
                .toList();
        for (int index = 0; index < GATES; index++) {
            String gate = campus.floors().get(index % campus.floors().size()) + "/gate-" + (index + 1);
            int hops = dice.hops();
            sheets.device(gate + "/beam", hops, "crossed,event,number,,,");
            sheets.device(gate + "/sign", hops, Campus.display("shows"));
            List<String> actions = new ArrayList<>(Campus.countUp(counter, "?n"));
            actions.add(Campus.put(gate + "/sign", "shows", "?n + 1"));
            sheets.rule("count:" + gate + "\n  deadline 20s", "get " + gate + "/beam (\"crossed\", ?id)", actions);
            List<Long> timesMs = timetable.draw(rates, 0);
            for (long atMs = Recipe.WARMUP_MS; atMs < recipe.endMs(); atMs += RUSH_PERIOD_MS) {
                timesMs.add(atMs);
            }
            Collections.sort(timesMs);
            timetable.addEvents(timesMs, gate + "/beam", "crossed", "count:" + gate);
        }
    }

    private void alarm(String building, long atMs, long mostMs, boolean expected) {
        String detector = Campus.detectorOf(building);
        timetable.add(atMs, detector, "alarm", Value.of(true), expected ? List.of("smoke:" + building) : List.of());
        timetable.add(atMs + Math.min(ALARM_MS, mostMs), detector, "alarm", Value.of(false), List.of());
    }

    private Scenario scenario() {
        int members = recipe.workload() == Workload.FAILOVER_PEAK ? 5 : 3;
        Settings settings = Settings.of(
                        recipe.seed(), Duration.ofMillis(Recipe.WARMUP_MS), Duration.ofMillis(recipe.endMs()))
                .withCluster(members, members)
                .withFaults(faults);
        SiteFiles files = sheets.files();
        return new Scenario(
                files,
                SiteLoader.load(files),
                recipe.workload().hasSites() ? spreadOut(settings) : settings,
                sheets.links(),
                timetable.inOrder(),
                List.of());
    }
}
