package org.rouse.simulation.rooms;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.rouse.scenario.Link;
import org.rouse.scenario.generation.Dice;
import org.rouse.site.SiteFiles;

/**
 * One room's site. Three sensors show 0 when clear and 1 to 3 otherwise, a button makes events, and two store bags hold ("on") or
 * nothing. The third sensor and the second bag may be in another building. Each rule has a fan of its own, so that only its {@code when}
 * decides whether it fires.
 */
final class RoomSite {
    static final String POINT = "v";
    static final String OTHER_POINT = "w";
    static final int HIGHEST_READING = 3;
    static final String BUTTON = "a/button";
    static final List<String> GATEWAYS = List.of("a/gw", "a/gw2");

    /**
     * The kinds of {@code when}, in which 1 to 3 stand for the sensors, W for the first one's other point, M and N for the bags, and E for the button. A {@code ?x} is
     * also the fan's speed.
     */
    private static final List<String> SHAPES = List.of(
            "rd 1(> 0)",
            "rd 3(> 0)",
            "rd 1(> 0); rd 2(> 0)",
            "rd 1(> 0); rd 3(> 0)",
            "rd 1(> 0); rd 2(> 0); rd 3(> 0)",
            "rd 1(> 0); or 2(> 0)",
            "rd any a/s-*(> 0)",
            "rd 1(> 0); or 2(> 0); or 3(> 0)",
            "rd 1(> 0); or 2(> 0); rd 3(> 0)",
            "none 1(0)",
            "rd 1(> 0); none 2(> 0)",
            "rd 1(> 0); or 2(> 0); none 3(> 0)",
            "rd 1(?x > 0)",
            "rd 1(?x > 0); rd 2(> 0)",
            "rd 1(?x > 0); or 2(?x > 0)",
            "rd 1(?y > 0); rd 3(?y)",
            "rd 1(?y); rd 2(?z); if ?y > ?z",
            "rd 1(> 0); rd M",
            "rd 1(> 0); none N",
            "rd M; or N",
            "rd 1(> 0); or N",
            "rd 1(> 0); rd W",
            "rd 1(> 0); or 2(> 0); rd W",
            "rd 1(> 0); get M",
            "rd 3(> 0); rd 1(> 0); or 2(> 0)",
            "rd M; rd 3(> 0)",
            "get E(?x > 0); none 3(> 0)",
            "get E(?x > 0)",
            "get E(?x > 0); rd 1(> 0)");

    final List<String> sensors;
    final List<String> bags;
    final List<String> buildings;
    final List<RuleText> rules = new ArrayList<>();
    final Map<String, Link> links = new LinkedHashMap<>();

    private final StringBuilder devices = new StringBuilder("device,gateway,wake_period_s,on_demand,allowance_ua\n");
    private final StringBuilder points = new StringBuilder("device,point,role,type,min,max,initial,expires_s\n");
    private final String gateways;

    /** {@code head} is its options and its {@code when}. */
    record RuleText(String name, String head, String actions) {
        /** Another edition is another rule to a shard, and the same to the checks. */
        String text(int edition) {
            return "rule %s; deadline %dms; %s; do; %s; end\n".formatted(name, 5_000 + edition, head, actions);
        }
    }

    RoomSite(Dice dice) {
        boolean far = dice.chance(0.35);
        buildings = far ? List.of("a", "b") : List.of("a");
        sensors = List.of("a/s-1", "a/s-2", far ? "b/s-3" : "a/s-3");
        bags = List.of("a/mode", far ? "b/mode" : "a/other-mode");
        gateways = "gateway,backup\na/gw,\na/gw2," + (dice.chance(0.3) ? "a/gw" : "") + "\n";
        Link link = dice.chance(0.15) ? new Link(dice.hops(), 0.1) : new Link(1, 0);
        double sleepers = dice.chance(0.1) ? 0.5 : 0;
        for (String sensor : sensors) {
            device(
                    sensor,
                    dice.pick(GATEWAYS),
                    !dice.chance(sleepers),
                    link,
                    "sensor,number,0," + HIGHEST_READING + ",0,");
        }
        points.append(sensors.get(0) + "," + OTHER_POINT + ",sensor,number,0," + HIGHEST_READING + ",0,\n");
        device(BUTTON, dice.pick(GATEWAYS), true, link, "event,number,,,," + dice.pick(List.of(9, 21)));
        for (String shape : dice.pick(SHAPES, dice.pick(List.of(1, 1, 2, 3)))) {
            if (!shape.contains("E(") || !names(BUTTON)) {
                addRule(dice, shape, link);
            }
        }
    }

    /** Whether some rule's {@code when} reads the bag, or the other point. */
    boolean names(String bag) {
        return rules.stream()
                .anyMatch(rule -> rule.head.contains(bag + " ")
                        || rule.head.contains('"' + bag + '"')
                        || (bag.startsWith("a/s-") && rule.head.contains("*")));
    }

    /** {@code editions} has a number for each rule that has been edited, and {@code more} is added to the rules. */
    SiteFiles files(Map<String, Integer> editions, String more) {
        StringBuilder text = new StringBuilder(more);
        bags.forEach(bag -> text.append("bag " + bag + "\n"));
        rules.forEach(rule -> text.append(rule.text(editions.getOrDefault(rule.name, 0))));
        return SiteFiles.of(Map.of(
                SiteFiles.GATEWAYS,
                gateways,
                SiteFiles.DEVICES,
                devices.toString(),
                SiteFiles.POINTS,
                points.toString(),
                "rules/room.rules",
                text.toString()));
    }

    private void addRule(Dice dice, String shape, Link link) {
        String name = "r" + (rules.size() + 1);
        String fan = (dice.chance(0.8) ? "a" : dice.pick(buildings)) + "/fan-" + name;
        device(fan, GATEWAYS.get(0), true, link, "actuator,number,0,100,0,");
        String lines = shape.replaceAll("\\(([^)]*)\\)", " (\"" + POINT + "\", $1)")
                .replace("E ", BUTTON + " ")
                .replace("W", sensors.get(0) + " (\"" + OTHER_POINT + "\", > 0)")
                .replace("M", bags.get(0) + " (\"on\")")
                .replace("N", bags.get(1) + " (\"on\")");
        for (int number = 1; number <= sensors.size(); number++) {
            lines = lines.replace(" " + number + " (", " " + sensors.get(number - 1) + " (");
        }
        int dwellS = dice.pick(shape.contains("E(") ? List.of(0, 0, 0, 4) : List.of(0, 0, 0, 4, 10, 16));
        String rest = dice.chance(0.08) ? "; at most every 15s" : "";
        String priority = dice.pick(List.of("safety", "safety", "safety", "normal", "normal", "manual", "comfort"));
        String early = shape.contains("E(") && shape.contains(";")
                ? dice.pick(List.of("; discard early events", "; keep early events"))
                : "";
        rules.add(new RuleText(
                name,
                "priority " + priority + rest + early + "; when" + (dwellS == 0 ? "" : " for " + dwellS + "s") + "; "
                        + lines,
                "put %s (\"%s\", %s)".formatted(fan, POINT, shape.contains("?x") ? "?x" : "80")));
    }

    /** The allowance is large, so that no rule waits to spare a battery. */
    private void device(String name, String gateway, boolean onDemand, Link link, String point) {
        devices.append(String.join(",", name, gateway, onDemand ? "5" : "2", onDemand ? "yes" : "no", "600\n"));
        points.append(String.join(",", name, POINT, point) + "\n");
        links.put(name, link);
    }
}
