package org.rouse.scenario.generation;

import static org.rouse.scenario.generation.RoughSite.FIRST_CELL;
import static org.rouse.scenario.generation.RoughSite.SAFETY;
import static org.rouse.scenario.generation.RoughSite.put;
import static org.rouse.scenario.generation.RoughSite.rd;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Link;
import org.rouse.tuples.Value;

/** The rough workloads whose rules are ordinary, and whose timing, faults or paths are not. */
final class OrdinaryRooms {
    private static final long FAULT_AT_MS = 40_000;
    private static final int SMOKE_DAMPERS_A_CELL = 10;

    private OrdinaryRooms() {}

    static void allAtOnce(RoughSite site) {
        labs(site, 45_000, 60_000);
        for (String lab : site.rooms()) {
            site.change(site.dice().between(30_000, 31_000), lab + "/co2", Value.of(1), List.of("purge:" + lab));
        }
    }

    /** A change just before the cut may still be on its way, so it is not expected either. */
    static void powerBack(RoughSite site) {
        long backMs = FAULT_AT_MS + 60_000;
        site.kill(new Fault.Devices("b01/*/*/*"), FAULT_AT_MS, backMs - FAULT_AT_MS);
        site.expectNothing(FAULT_AT_MS - 2_000, backMs);
        labs(site, Recipe.WARMUP_MS, 60_000);
        for (String cell : site.cells()) {
            for (int number = 0; number < SMOKE_DAMPERS_A_CELL; number++) {
                site.actuator(cell + "/smoke/damper-" + number);
            }
        }
        String alarm = site.contact(FIRST_CELL + "/smoke/alarm", false);
        site.rule("smoke" + SAFETY, List.of(rd(alarm, true)), List.of(put("b01/*/smoke/damper-*", 1)));
        site.change(backMs + 1_000, alarm, Value.of(true), List.of("smoke"));
    }

    /** Scoring starts 20 s after the coordinators are back. */
    static void outage(RoughSite site) {
        long awayMs = site.endMs() * 3 / 5;
        site.kill(new Fault.AllCoordinators(), FAULT_AT_MS, awayMs);
        site.expectNothing(0, FAULT_AT_MS + awayMs + 20_000);
        labs(site, Recipe.WARMUP_MS, 20_000);
        site.bystanders(2_000);
    }

    static void deep(RoughSite site) {
        labs(site, Recipe.WARMUP_MS, 30_000);
        site.linkAll(new Link(6, 0.05));
    }

    static void heatingLoop(RoughSite site) {
        for (String room : site.rooms()) {
            String temp = site.atHops(2, site.sensor(room + "/temp", 0));
            String valve = site.atHops(2, site.actuator(room + "/valve"));
            List<String> expects = List.of("heat:" + room);
            site.rule(expects.get(0), List.of(rd(temp, "?x > 0")), List.of(put(valve, "?x")));
            int step = 0;
            for (long atMs : site.every(30_000, 30_000)) {
                site.change(atMs, temp, Value.of(BigDecimal.valueOf(200 + step++ % 40, 1)), expects);
            }
        }
    }

    /** In each room a rule on two sensors and three actuators. Its readings count up from 2. */
    private static void labs(RoughSite site, long fromMs, long meanGapMs) {
        for (String lab : site.rooms()) {
            String co2 = site.sensor(lab + "/co2", 0);
            String hood = site.contact(lab + "/hood", true);
            List<String> puts = Stream.of("/fan", "/damper-a", "/damper-b")
                    .map(name -> put(site.actuator(lab + name), "?x"))
                    .toList();
            site.rule("purge:" + lab, List.of(rd(co2, "?x > 0"), rd(hood, true)), puts);
            site.countUp(site.moments(fromMs, meanGapMs, meanGapMs / 2), co2, 2, "purge:" + lab);
        }
    }
}
