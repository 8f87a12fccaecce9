package org.rouse.scenario.generation;

import static org.rouse.scenario.generation.RoughSite.FIRST_CELL;
import static org.rouse.scenario.generation.RoughSite.SAFETY;
import static org.rouse.scenario.generation.RoughSite.get;
import static org.rouse.scenario.generation.RoughSite.put;
import static org.rouse.scenario.generation.RoughSite.rd;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.rouse.tuples.Value;

/** The rough workloads in which one rule has a device in every room. */
final class WideRules {
    private static final int ARGUMENTS_A_CALL = 25;

    private WideRules() {}

    static void crowdedAlarm(RoughSite site) {
        site.rooms().forEach(room -> site.actuator(room + "/damper"));
        String alarm = site.sensor(FIRST_CELL + "/alarm", 0);
        site.rule("smoke" + SAFETY, List.of(rd(alarm, "?x > 0")), List.of(put("*/*/*/damper", "?x")));
        site.countUp(site.every(60_000, 25_000), alarm, 1, "smoke");
        site.bystanders();
    }

    static void highestZone(RoughSite site) {
        List<String> reads = new ArrayList<>();
        List<String> variables = new ArrayList<>();
        for (String room : site.rooms()) {
            String zone = site.sensor(room + "/temp", 20);
            String variable = "?x" + variables.size();
            variables.add(variable);
            reads.add(rd(zone, variable));
            for (long atMs : site.moments(site.dice().between(15_000, 25_000), 10_000, 9_500)) {
                site.change(atMs, zone, Value.of(BigDecimal.valueOf(site.dice().between(1_800, 2_400), 2)), List.of());
            }
        }
        String fan = site.actuator(FIRST_CELL + "/fan");
        site.rule("trim\n  at most every 60s", reads, List.of(put(fan, highestOf(variables))));
        site.bystanders();
    }

    static void daylight(RoughSite site) {
        site.rooms().forEach(room -> site.actuator(room + "/blind"));
        String lux = site.atHops(1, site.sensor(FIRST_CELL + "/lux", 0));
        site.rule("follow\n  at most every 30s", List.of(rd(lux, "?x > 0")), List.of(put("*/*/*/blind", "?x")));
        site.every(1_000, 21_000).forEach(atMs -> site.change(atMs, lux, Value.of(atMs / 1_000), List.of()));
        site.bystanders();
    }

    static void readAll(RoughSite site) {
        site.rooms().forEach(room -> site.sensor(room + "/temp", 20));
        String button = site.button(FIRST_CELL + "/go");
        String plant = site.actuator(FIRST_CELL + "/plant");
        site.rule("all", List.of(get(button, "?i"), rd("all */*/*/temp", "< 30")), List.of(put(plant, "?i")));
        site.countUp(site.every(20_000, 25_000), button, 1, "all");
        site.bystanders();
    }

    /** Nested, since one call takes only so many arguments. */
    private static String highestOf(List<String> terms) {
        if (terms.size() <= ARGUMENTS_A_CALL) {
            return terms.size() == 1 ? terms.get(0) : "max(" + String.join(", ", terms) + ")";
        }
        List<String> groups = new ArrayList<>();
        for (int from = 0; from < terms.size(); from += ARGUMENTS_A_CALL) {
            groups.add(highestOf(terms.subList(from, Math.min(terms.size(), from + ARGUMENTS_A_CALL))));
        }
        return highestOf(groups);
    }
}
