package org.rouse.scenario.generation;

import static org.rouse.scenario.generation.RoughSite.FIRST_CELL;
import static org.rouse.scenario.generation.RoughSite.SAFETY;
import static org.rouse.scenario.generation.RoughSite.put;
import static org.rouse.scenario.generation.RoughSite.rd;

import java.util.ArrayList;
import java.util.List;
import org.rouse.tuples.Value;

/** The rough workloads in which every room has a rule of its own, and one device takes part in all of them. */
final class SharedDevices {
    private SharedDevices() {}

    static void fireMode(RoughSite site) {
        String mode = site.atHops(2, site.contact(FIRST_CELL + "/mode", false));
        List<String> names = new ArrayList<>();
        for (String room : site.rooms()) {
            names.add("mode:" + room);
            String damper = site.actuator(room + "/damper");
            site.rule("mode:" + room + SAFETY, List.of(rd(mode, true)), List.of(put(damper, 100)));
        }
        site.change(25_000, mode, Value.of(true), names);
        site.bystanders();
    }

    static void sharedSensor(RoughSite site) {
        String fire = site.atHops(2, site.contact(FIRST_CELL + "/fire", false));
        for (String room : site.rooms()) {
            String co2 = site.sensor(room + "/co2", 0);
            String damper = site.actuator(room + "/damper");
            site.rule("room:" + room, List.of(rd(co2, "?x > 0"), rd(fire, false)), List.of(put(damper, "?x")));
            site.countUp(site.moments(5_000, 60_000, 30_000), co2, 1, "room:" + room);
        }
    }

    static void sharedFan(RoughSite site) {
        String fan = site.atHops(2, site.actuator(FIRST_CELL + "/ahu/fan"));
        for (String room : site.rooms()) {
            String co2 = site.sensor(room + "/co2", 0);
            String damper = site.actuator(room + "/damper");
            site.rule("room:" + room, List.of(rd(co2, "?x > 0")), List.of(put(damper, "?x"), put(fan, "?x")));
            site.countUp(site.every(45_000, 25_000), co2, 1, "room:" + room);
        }
    }
}
