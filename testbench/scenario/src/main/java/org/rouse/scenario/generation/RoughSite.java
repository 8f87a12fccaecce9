package org.rouse.scenario.generation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Link;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Settings;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.tuples.Value;

/** A rough scenario as it is filled in. Every device has one point, {@code v}. Times are milliseconds from time 0. */
final class RoughSite {
    static final String FIRST_CELL = "b01/c01";
    static final String SAFETY = "\n  priority safety";

    private static final String POINT = "v";

    private final RoughRecipe recipe;
    private final Dice dice;
    private final SiteSheets sheets;
    private final Timetable timetable;
    private final List<String> cells = new ArrayList<>();
    private final List<Fault> faults = new ArrayList<>();
    private LongPredicate scoredAtMs = atMs -> true;

    RoughSite(RoughRecipe recipe) {
        this.recipe = recipe;
        this.dice = new Dice(recipe.seed());
        this.sheets = new SiteSheets(dice, recipe.allowanceUa());
        this.timetable = new Timetable(dice);
        for (int building = 1; cells.size() < recipe.cells(); building++) {
            int count = Math.min(recipe.workload().cellsABuilding(), recipe.cells() - cells.size());
            for (int index = 0; index < count; index++) {
                cells.add(cell(building, index));
                sheets.gateway(cell(building, index), cell(building, (index + 1) % count));
            }
        }
    }

    static String rd(String device, Object field) {
        return line("rd", device, field);
    }

    static String get(String device, Object field) {
        return line("get", device, field);
    }

    static String put(String device, Object value) {
        return line("put", device, value);
    }

    Dice dice() {
        return dice;
    }

    long endMs() {
        return Recipe.WARMUP_MS + recipe.seconds() * 1000L;
    }

    List<String> cells() {
        return cells;
    }

    /** Dealt to the cells in turn. */
    List<String> rooms() {
        return IntStream.range(0, recipe.rooms())
                .mapToObj(index -> cells.get(index % cells.size()) + "/r" + (index / cells.size() + 1))
                .toList();
    }

    String actuator(String name) {
        return device(name, "actuator,number,,,0");
    }

    String sensor(String name, int initial) {
        return device(name, "sensor,number,,," + initial);
    }

    String contact(String name, boolean initial) {
        return device(name, "sensor,boolean,,," + initial);
    }

    String button(String name) {
        return device(name, "event,number,,,");
    }

    /** For a device on which all the others wait, so that seeds can be compared. */
    String atHops(int hops, String device) {
        sheets.links().computeIfPresent(device, (name, link) -> new Link(hops, link.loss()));
        return device;
    }

    void linkAll(Link link) {
        sheets.links().replaceAll((device, drawn) -> link);
    }

    /** The heading is the rule's name and any lines of options. */
    void rule(String heading, List<String> when, List<String> actions) {
        sheets.rule(heading, String.join("\n  ", when), actions);
    }

    void change(long atMs, String device, Value value, List<String> expects) {
        timetable.add(atMs, device, POINT, value, scoredAtMs.test(atMs) ? expects : List.of());
    }

    /** The device shows {@code first} and counts up from there, and each value should fire the rule. */
    void countUp(List<Long> timesMs, String device, long first, String rule) {
        for (int index = 0; index < timesMs.size(); index++) {
            change(timesMs.get(index), device, Value.of(first + index), List.of(rule));
        }
    }

    List<Long> every(long periodMs, long fromMs) {
        return LongStream.iterate(fromMs, atMs -> atMs < endMs(), atMs -> atMs + periodMs)
                .boxed()
                .toList();
    }

    /** Random times until the end, never closer than the least gap. */
    List<Long> moments(long fromMs, long meanGapMs, long leastGapMs) {
        List<Long> timesMs = new ArrayList<>();
        double spareMs = (double) (meanGapMs - leastGapMs);
        for (double atMs = fromMs + dice.exponential(spareMs);
                atMs < endMs();
                atMs += leastGapMs + dice.exponential(spareMs)) {
            timesMs.add((long) atMs);
        }
        return timesMs;
    }

    /** A call button and a lamp in each cell, which share no device with the rest. */
    void bystanders(long meanGapMs) {
        for (String cell : cells) {
            String button = button(cell + "/by/button");
            String name = "bystander:" + cell;
            rule(name, List.of(get(button, "?i")), List.of(put(actuator(cell + "/by/lamp"), "?i")));
            countUp(moments(Recipe.WARMUP_MS, meanGapMs, 0), button, 1, name);
        }
    }

    void bystanders() {
        bystanders(5_000);
    }

    void kill(Fault.Target target, long atMs, long forMs) {
        faults.add(
                new Fault(new Fault.At(Duration.ofMillis(atMs)), Fault.Action.KILL, target, Duration.ofMillis(forMs)));
    }

    /** Of the changes that are added from here on, those in this stretch expect no firing. */
    void expectNothing(long fromMs, long untilMs) {
        scoredAtMs = atMs -> atMs < fromMs || atMs >= untilMs;
    }

    Scenario scenario() {
        Settings settings = Settings.of(recipe.seed(), Duration.ofMillis(Recipe.WARMUP_MS), Duration.ofMillis(endMs()))
                .withFaults(faults);
        SiteFiles files = sheets.files();
        return new Scenario(files, SiteLoader.load(files), settings, sheets.links(), timetable.inOrder(), List.of());
    }

    private String device(String name, String point) {
        sheets.device(name, dice.hops(), POINT + "," + point);
        return name;
    }

    private static String line(String verb, String device, Object field) {
        return verb + " " + device + " (\"" + POINT + "\", " + field + ")";
    }

    private static String cell(int building, int index) {
        return String.format(Locale.ROOT, "b%02d/c%02d", building, index + 1);
    }
}
