package org.rouse.scenario;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.rouse.rules.Names;
import org.rouse.site.Place;
import org.rouse.site.Site;

/**
 * A scenario's wired network. The data centres are its hub, and each site, and each building that they keep, is behind a line.
 *
 * @param places by coordinator
 * @param lines by coordinator and gateway, the line that it is behind; none for the data centres' coordinators
 */
public record Wan(Map<String, Place> places, Map<String, String> lines, Settings.Wire core, Duration lineDelay) {
    public static Wan of(Scenario scenario) {
        Map<String, Place> places = new LinkedHashMap<>();
        Map<String, String> lines = new HashMap<>();
        Settings settings = scenario.settings();
        List<Place> given = settings.geography().places();
        for (int index = 0; index < settings.coordinators(); index++) {
            places.put("coordinator-" + (index + 1), given.isEmpty() ? Place.UNSTATED : given.get(index));
        }
        places.forEach((node, place) -> lines.put(node, place.site()));
        Site site = scenario.site();
        site.devices().forEach(device -> lines.computeIfAbsent(device.cell(), cell -> lineOf(site, device.building())));
        site.gateways()
                .forEach(spare -> lines.computeIfAbsent(spare.name(), name -> lineOf(site, Names.building(name))));
        return new Wan(places, lines, settings.wire(), settings.geography().lineDelay());
    }

    public static Wan flat() {
        return new Wan(Map.of(), Map.of(), Settings.Wire.PERFECT, Duration.ZERO);
    }

    static String lineOf(Site site, String building) {
        String kept = site.residence(building).site();
        return kept.equals(Place.DATA_CENTRES) ? building : kept;
    }

    /** Empty for a coordinator of the data centres. */
    public String lineOf(String node) {
        return lines.getOrDefault(node, "");
    }

    public boolean isInstant() {
        return core.equals(Settings.Wire.PERFECT) && lineDelay.isZero();
    }

    public boolean joins(String one, String other, Collection<String> linesDown) {
        return linesDown.isEmpty()
                || lineOf(one).equals(lineOf(other))
                || !(linesDown.contains(lineOf(one)) || linesDown.contains(lineOf(other)));
    }

    public Settings.Wire between(String one, String other) {
        if (!lineOf(one).equals(lineOf(other))) {
            return new Settings.Wire(
                    lineDelay.multipliedBy(
                            lineOf(one).isEmpty() || lineOf(other).isEmpty() ? 1 : 2),
                    0);
        }
        Place place = places.getOrDefault(one, Place.UNSTATED);
        boolean shareARoom = !place.room().isEmpty() && place.equals(places.get(other));
        return lineOf(one).isEmpty() && !shareARoom && !one.equals(other) ? core : Settings.Wire.PERFECT;
    }
}
