package org.rouse.simulation.plant;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.rouse.rules.Names;
import org.rouse.scenario.Link;
import org.rouse.scenario.generation.Dice;
import org.rouse.site.SiteFiles;

/**
 * Two buildings with three outputs each, which go from 0 to 3, and the sensors that drive them. Any device may be sleepy. Every device has
 * the one point "v".
 */
final class PlantSite {
    static final int HIGHEST = 3;
    static final List<String> BUILDINGS = List.of("a", "b");
    static final List<String> GATEWAYS = List.of("a/gw", "b/gw");
    static final List<String> OUTPUTS = List.of("a/fan", "a/damper", "a/pump", "b/fan", "b/damper", "b/pump");
    static final List<String> SENSORS = List.of("a/s-1", "a/s-2", "b/s-1");
    static final String RULES = "rules/plant.rules";
    static final String BUTTON = "a/button";

    /** An output that only first stages command. It is often out of reach, so that much can happen before the next stage. */
    static final String VALVE = "a/valve";

    final Map<String, Link> links = new LinkedHashMap<>();

    private final StringBuilder devices = new StringBuilder("device,gateway,wake_period_s,on_demand,allowance_ua\n");
    private final StringBuilder points = new StringBuilder("device,point,role,type,min,max,initial,expires_s\n");

    PlantSite(Dice dice) {
        Link link = dice.chance(0.3) ? new Link(dice.hops(), dice.pick(List.of(0.05, 0.2))) : new Link(1, 0);
        double sleepers = dice.pick(List.of(0.0, 0.0, 0.2, 0.4));
        String range = ",number,0," + HIGHEST + ",0,";
        OUTPUTS.forEach(output -> add(output, dice.chance(sleepers), link, "actuator" + range));
        SENSORS.forEach(sensor -> add(sensor, dice.chance(sleepers / 2), link, "sensor" + range));
        add(VALVE, false, link, "actuator" + range);
        add(BUTTON, false, link, "event,number,,,,30");
    }

    SiteFiles files(String rules, boolean hasBackups) {
        return SiteFiles.of(Map.of(
                SiteFiles.GATEWAYS,
                "gateway,backup\n" + (hasBackups ? "a/gw,b/gw\nb/gw,a/gw\n" : "a/gw,\nb/gw,\n"),
                SiteFiles.DEVICES,
                devices.toString(),
                SiteFiles.POINTS,
                points.toString(),
                RULES,
                rules));
    }

    /** The allowance is large, so that nothing waits to spare a battery. */
    private void add(String name, boolean isSleepy, Link link, String point) {
        devices.append(name + "," + Names.building(name) + "/gw," + (isSleepy ? "2,no" : "5,yes") + ",600\n");
        points.append(name + ",v," + point + "\n");
        links.put(name, link);
    }
}
