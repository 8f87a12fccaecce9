package org.rouse.scenario.generation;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.rouse.rules.Names;
import org.rouse.site.Place;

/**
 * Lays out a hospital. Each floor is one cell of 133 or 134 devices: five labs, three wards, three doors, a call point,
 * a desk, a smoke detector with 15 dampers, and thermometers for the rest.
 */
final class Campus {

    private static final String ROOMS = """
            bag {lab}/tokens for lab in */*/lab-* holds ("ventilation")
            bag {lab}/state for lab in */*/lab-*
            bag {building}/occupancy for building in b* holds ("count", 0)
            """;

    private final Dice dice;
    private final SiteSheets sheets;
    private final Estate estate;
    private final Map<String, List<String>> floorsByBuilding = new LinkedHashMap<>();
    private final List<String> floors = new ArrayList<>();
    private final List<Zone> zones = new ArrayList<>();
    private final List<String> thermometers = new ArrayList<>();
    private final Map<String, List<String>> smokeDampers = new LinkedHashMap<>();

    Campus(Recipe recipe, Estate estate, Dice dice, SiteSheets sheets) {
        this.estate = estate;
        this.dice = dice;
        this.sheets = sheets;
        for (int cell = 0; cell < recipe.cells(); cell++) {
            String building = estate.buildingOf(cell);
            List<String> ofBuilding = floorsByBuilding.computeIfAbsent(building, name -> new ArrayList<>());
            ofBuilding.add(numbered(building + "/c", ofBuilding.size() + 1));
            floors.add(ofBuilding.get(ofBuilding.size() - 1));
        }
        floorsByBuilding.keySet().forEach(building -> sheets.building(building, estate.siteOf(building)));
        sheets.rules(ROOMS);
        floorsByBuilding.keySet().stream().map(estate::censusOf).distinct().forEach(this::addCensus);
        writeRoomRules(recipe.ordered());
        for (int cell = 0; cell < floors.size(); cell++) {
            furnish(floors.get(cell), cell % 3 == 0 ? 134 : 133);
        }
        smokeDampers.replaceAll(this::writeSmokeRule);
    }

    static List<String> countUp(String bag, String variable) {
        return List.of("get " + bag + " (\"count\", " + variable + ")", put(bag, "count", variable + " + 1"));
    }

    static String put(String bag, String point, Object value) {
        return "put " + bag + " (\"" + point + "\", " + value + ")";
    }

    /** The row of an actuator that shows a number. */
    static String display(String point) {
        return point + ",actuator,number,0,1000000000,0";
    }

    static String detectorOf(String building) {
        return building + "/c01/smoke/detector";
    }

    List<String> floors() {
        return floors;
    }

    List<Zone> zones() {
        return zones;
    }

    List<String> thermometers() {
        return thermometers;
    }

    /** For each building, the dampers that its smoke rule closes. */
    Map<String, List<String>> smokeDampers() {
        return smokeDampers;
    }

    /** One at a site keeps a copy at the head office up to date. */
    private void addCensus(String census) {
        sheets.rules("bag " + census + " holds (\"count\", 0)\n");
        if (!estate.siteOf(census).equals(Place.DATA_CENTRES)) {
            String copy = estate.headOffice() + "/" + census;
            sheets.rules("bag " + copy + "\nbag " + copy + "-news\n");
            sheets.rule(
                    "report:" + census + "\n  at most every 10s",
                    "rd  " + census + " (\"count\", ?n)",
                    List.of(put(copy + "-news", "count", "?n")));
            sheets.rule(
                    "note:" + census,
                    "get " + copy + "-news (\"count\", ?n)",
                    List.of("set " + copy + " (\"count\", ?n)"));
        }
    }

    private void writeRoomRules(boolean ordered) {
        String purging = "put {lab}/state (\"purging\")";
        String token = "put {lab}/tokens (\"ventilation\")";
        String labs = " for lab in */*/lab-*";
        String wards = " for ward in */*/ward-*";
        sheets.rule(
                "purge" + labs,
                "rd  {lab}/co2 (\"ppm\", > 1000)\n  rd  {lab}/hood (\"running\", true)\n  get {lab}/tokens (\"ventilation\")",
                ordered
                        ? List.of(fan(80), purging, "then", damper("a", 100), damper("b", 100))
                        : List.of(damper("a", 100), damper("b", 100), fan(80), purging));
        sheets.rule(
                "settle" + labs,
                "rd  {lab}/co2 (\"ppm\", < 800)\n  get {lab}/state (\"purging\")",
                ordered
                        ? List.of(damper("a", 20), damper("b", 20), token, "then", fan(30))
                        : List.of(damper("a", 20), damper("b", 20), fan(30), token));
        sheets.rule(
                "occupied" + wards,
                "rd  {ward}/presence (\"present\", true)\n  rd  {ward}/window (\"open\", false)",
                light(90, 60));
        sheets.rule("vacant" + wards, "rd  {ward}/presence (\"present\", false)", light(0, 10));
    }

    private static String damper(String letter, int position) {
        return put("{lab}/damper-" + letter, "position", position);
    }

    private static String fan(int speed) {
        return put("{lab}/fan", "speed", speed);
    }

    private static List<String> light(int level, int valve) {
        return List.of(
                put("{ward}/light-a", "level", level),
                put("{ward}/light-b", "level", level),
                put("{ward}/valve", "position", valve));
    }

    private void furnish(String floor, int devices) {
        String building = Names.building(floor);
        List<String> ofBuilding = requireNonNull(floorsByBuilding.get(building));
        String above = ofBuilding.get((ofBuilding.indexOf(floor) + 1) % ofBuilding.size());
        int full = sheets.links().size() + devices;
        double bustle = Math.min(2, dice.logNormal(0.35));
        sheets.gateway(floor, above);
        IntStream.rangeClosed(1, 5).forEach(lab -> addLab(floor + "/lab-" + lab, bustle));
        IntStream.rangeClosed(1, 3).forEach(ward -> addWard(floor + "/ward-" + ward, bustle));
        IntStream.rangeClosed(1, 3)
                .forEach(door -> addDoor(floor + "/door-" + door, bustle, door == 1 && dice.chance(0.4)));
        String deskFloor = dice.chance(0.2) ? dice.pick(floors) : above;
        addCallPoint(
                floor + "/call-1", bustle, estate.siteOf(deskFloor).equals(estate.siteOf(floor)) ? deskFloor : above);
        sheets.device(floor + "/desk/lamp", dice.hops(), display("call"));
        sheets.device(floor + "/smoke/detector", dice.hops(), flag("alarm", false));
        for (int number = 1; number <= 15; number++) {
            String damper = floor + "/smoke/damper-" + number;
            sheets.device(damper, dice.hops(), percent("position", 100));
            smokeDampers.computeIfAbsent(building, name -> new ArrayList<>()).add(damper);
        }
        for (int number = 1; sheets.links().size() < full; number++) {
            String thermometer = floor + "/meters/temp-" + number;
            sheets.device(thermometer, dice.hops(), "celsius,sensor,number,-20,60,21");
            thermometers.add(thermometer);
        }
    }

    private void addLab(String lab, double bustle) {
        int hops = dice.hops();
        zones.add(new Zone(Zone.Kind.LAB, lab, bustle * dice.logNormal(0.6)));
        sheets.device(lab + "/co2", hops, "ppm,sensor,number,0,10000,600");
        sheets.device(lab + "/hood", hops, flag("running", true));
        sheets.device(lab + "/damper-a", hops, percent("position", 20));
        sheets.device(lab + "/damper-b", hops, percent("position", 20));
        sheets.device(lab + "/fan", hops, percent("speed", 30));
    }

    private void addWard(String ward, double bustle) {
        int hops = dice.hops();
        zones.add(new Zone(Zone.Kind.WARD, ward, bustle * dice.logNormal(0.6)));
        sheets.device(ward + "/presence", hops, flag("present", false));
        sheets.device(ward + "/window", hops, flag("open", false));
        sheets.device(ward + "/light-a", hops, percent("level", 0));
        sheets.device(ward + "/light-b", hops, percent("level", 0));
        sheets.device(ward + "/valve", hops, percent("position", 10));
    }

    private void addDoor(String door, double bustle, boolean isEntrance) {
        int hops = dice.hops();
        zones.add(new Zone(Zone.Kind.DOOR, door, bustle * dice.pareto(1.1)));
        sheets.device(door + "/reader", hops, "badge,event,number,,,");
        sheets.device(door + "/latch", hops, display("release"));
        List<String> actions = new ArrayList<>(countUp(Names.building(door) + "/occupancy", "?n"));
        if (isEntrance) {
            actions.addAll(countUp(estate.censusOf(Names.building(door)), "?c"));
        }
        actions.add(put(door + "/latch", "release", "?id"));
        sheets.rule("admit:" + door, "get " + door + "/reader (\"badge\", ?id)", actions);
    }

    private void addCallPoint(String call, double bustle, String deskFloor) {
        int hops = dice.hops();
        zones.add(new Zone(Zone.Kind.CALL, call, bustle * dice.pareto(1.1)));
        sheets.device(call + "/button", hops, "pressed,event,number,,,");
        sheets.device(call + "/lamp", hops, display("call"));
        sheets.rule(
                "summon:" + call,
                "get " + call + "/button (\"pressed\", ?id)",
                List.of(put(call + "/lamp", "call", "?id"), put(deskFloor + "/desk/lamp", "call", "?id")));
    }

    private List<String> writeSmokeRule(String building, List<String> dampers) {
        List<String> closed = dice.pick(dampers, building.equals("b02") ? 300 : 200).stream()
                .sorted()
                .toList();
        sheets.rule(
                "smoke:" + building + "\n  priority safety\n  deadline 20s",
                "rd  " + detectorOf(building) + " (\"alarm\", true)",
                closed.stream().map(damper -> put(damper, "position", 0)).toList());
        return closed;
    }

    private static String flag(String point, boolean initial) {
        return point + ",sensor,boolean,,," + initial;
    }

    private static String percent(String point, int initial) {
        return point + ",actuator,number,0,100," + initial;
    }

    static String numbered(String prefix, int number) {
        return prefix + (number < 10 ? "0" : "") + number;
    }
}
