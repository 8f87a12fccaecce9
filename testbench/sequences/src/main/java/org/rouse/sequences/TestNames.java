package org.rouse.sequences;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.rouse.rules.Fitness;
import org.rouse.rules.Glob;
import org.rouse.rules.Names;
import org.rouse.rules.RuleText;
import org.rouse.site.Point;
import org.rouse.site.Site;
import org.rouse.site.SiteDevice;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Value;

/** Checks the names and values of a test against the site. Whatever is wrong throws an {@link IllegalArgumentException}. */
final class TestNames {
    private static final List<String> ALARM_KINDS = List.of(
            "raised",
            "limit",
            "blocked",
            "missed",
            "repeat",
            "unworkable",
            "interlock",
            "silent",
            "fault",
            "override",
            "low-battery",
            "out-of-service",
            "safety",
            "overdue",
            "waiting",
            "latched",
            "throttled",
            "overflow",
            "hold-ended",
            "left-out",
            "out-of-order",
            "returned",
            "dropped",
            "exempted",
            "withheld",
            "unproven",
            "latched",
            "apart",
            "battery");

    private static final Set<String> RULE_ALARM_KINDS =
            Set.of("blocked", "missed", "repeat", "unworkable", "throttled");

    final Site site;

    /** The buildings of the names that have been checked since this was last cleared. */
    final Set<String> buildings = new TreeSet<>();

    private final Set<String> bags = new LinkedHashSet<>();

    /** By each rule's name, and by its template's. */
    private final Map<String, Set<String>> ruleHomes = new LinkedHashMap<>();

    private final Map<String, Set<String>> interlockHomes = new LinkedHashMap<>();

    TestNames(Site site) {
        this.site = site;
        site.devices().forEach(device -> bags.add(device.name()));
        site.bags().forEach(bag -> bags.add(bag.name()));
        site.rules().forEach(rule -> index(ruleHomes, rule.name(), rule.home()));
        site.interlocks()
                .forEach(each -> index(
                        interlockHomes,
                        each.name(),
                        Names.building(each.terms().get(0).devices().get(0))));
    }

    /** Whether the name is the wanted one, or one that the wanted template has made. */
    static boolean isOrIsOf(String name, String wanted) {
        return name.equals(wanted) || name.startsWith(wanted + ":");
    }

    static IllegalArgumentException unknown(String what, String name, Iterable<String> known) {
        return new IllegalArgumentException(
                "there is no " + what + " " + Names.quoted(name) + Names.suggestion(name, known));
    }

    /** The bag of this name, or the devices of this glob. */
    List<String> bags(String name) {
        List<String> found = bags.contains(name) ? List.of(name) : List.of();
        if (Glob.isGlob(name)) {
            Glob glob = new Glob(name);
            found = site.devices().stream()
                    .filter(device -> !device.outOfService())
                    .map(SiteDevice::name)
                    .filter(glob::matches)
                    .toList();
        }
        if (found.isEmpty()) {
            throw unknown(Glob.isGlob(name) ? "device that matches" : "device or bag", name, bags);
        }
        found.forEach(bag -> buildings.add(Names.building(bag)));
        return found;
    }

    List<String> devices(String name) {
        List<String> found = bags(name);
        if (!isDevice(found.get(0))) {
            throw new IllegalArgumentException(
                    name + " is a store bag, and not a device; change it with put, set or drop");
        }
        return found;
    }

    boolean isDevice(String bag) {
        return site.device(bag) != null;
    }

    /** The point that the pattern names, which must be able to hold something that fits it. */
    Point point(String device, Pattern pattern) {
        if (pattern.conditions().size() != 2 || !(pattern.conditions().get(0).only() instanceof Value.Text name)) {
            throw new IllegalArgumentException("a device's tuple is a point and a value, such as (\"speed\", 80)");
        }
        Point point = point(device, name.text());
        Condition test = pattern.conditions().get(1);
        Value only = test.only();
        String objection = only == null ? null : point.objectionTo(only);
        Point.Type type = test instanceof Condition.Compare compare
                ? Point.Type.of(compare.operand())
                : test instanceof Condition.Within ? Point.Type.NUMBER : point.type();
        if (objection != null || type != point.type()) {
            throw new IllegalArgumentException(
                    objection != null ? objection : point.name() + " holds a " + point.type());
        }
        return point;
    }

    Point point(String device, String name) {
        SiteDevice found = requireNonNull(site.device(device));
        Point point = found.point(name);
        if (point == null) {
            throw unknown(
                    "point of " + device + " named",
                    name,
                    found.points().stream().map(Point::name).toList());
        }
        return point;
    }

    /** The building's share of the bag {@code health} that the pattern is about. */
    String health(Pattern pattern) {
        if (pattern.conditions().size() != 2
                || !(pattern.conditions().get(0).only() instanceof Value.Text name)
                || Glob.isGlob(name.text())) {
            throw new IllegalArgumentException(
                    "a tuple of health is one device and a state, such as (\"b1/fan\", \"silent\")");
        }
        if (pattern.conditions().get(1) instanceof Condition.Compare state && Fitness.of(state.operand()) == null) {
            throw new IllegalArgumentException(
                    state.operand() + " is no state of health; they are " + Arrays.toString(Fitness.values()));
        }
        return Names.health(Names.building(devices(name.text()).get(0)));
    }

    String rule(String name) {
        return named("rule", name, ruleHomes);
    }

    String interlock(String name) {
        return named("interlock", name, interlockHomes);
    }

    String alarmKind(String kind) {
        if (!ALARM_KINDS.contains(kind)) {
            throw new IllegalArgumentException(Names.quoted(kind) + " is neither a text in quotes nor a kind of alarm"
                    + Names.suggestion(kind, ALARM_KINDS));
        }
        return kind;
    }

    /** A subject that the kind never has would be absent whatever the rules did. */
    String alarmSubject(String kind, String name) {
        if (kind.equals("limit")) {
            Map<String, Set<String>> homes = new LinkedHashMap<>();
            site.alarmLimits().forEach(limit -> index(homes, limit.name(), Names.building(limit.device())));
            return named("limit alarm", name, homes);
        }
        boolean isOfARule = RULE_ALARM_KINDS.contains(kind);
        if (isOfARule ? bags.contains(name) : Fitness.of(Value.of(kind)) != null && ruleHomes.containsKey(name)) {
            throw new IllegalArgumentException(
                    "the alarm " + kind + " is never about " + name + "; name a " + (isOfARule ? "rule" : "device"));
        }
        if (interlockHomes.containsKey(name)) {
            return interlock(name);
        }
        return !name.contains("/") || ruleHomes.containsKey(name) || Glob.isGlob(name)
                ? rule(name)
                : bags(name).get(0);
    }

    /** A text that no rule has would be absent whatever the rules did. */
    void requireAlarmText(String text) {
        String quoted = Value.of(text).toString();
        if (site.rules().stream()
                .flatMap(rule -> rule.lines().stream())
                .filter(line -> Names.ALARMS.equals(line.bag()))
                .noneMatch(line -> RuleText.print(List.of(line)).contains(quoted.substring(1, quoted.length() - 1)))) {
            throw new IllegalArgumentException(
                    "no rule has an alarm with the text " + quoted + ", so this could never fail");
        }
    }

    private String named(String what, String name, Map<String, Set<String>> homes) {
        Set<String> found = homes.get(name);
        if (found == null) {
            throw unknown(what, name, homes.keySet());
        }
        buildings.addAll(found);
        return name;
    }

    private static void index(Map<String, Set<String>> homes, String name, String building) {
        for (String key : List.of(name, name.split(":", 2)[0])) {
            homes.computeIfAbsent(key, any -> new HashSet<>()).add(building);
        }
    }
}
