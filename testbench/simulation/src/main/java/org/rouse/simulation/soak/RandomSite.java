package org.rouse.simulation.soak;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.rouse.scenario.Link;
import org.rouse.scenario.generation.Dice;
import org.rouse.site.Point.Role;
import org.rouse.site.SiteFiles;

/**
 * A small random site without its rules. Every point is a number. Sensors and events show 0 to 9, and actuators take 0
 * to 100. Each building has three store bags: {@code count} holds ("n", 0), {@code tokens} some ("t"), and {@code pile}
 * any ("v", number).
 */
final class RandomSite {
    /** Whether the site and its rules use what {@link FeatureRuleGenerator} writes. The label {@code first} names a device's first point. */
    final boolean wordy;

    private final List<String> buildings;
    private final List<String> gateways;
    private boolean lastGatewayIsBackedUp;
    private final List<Spot> spots = new ArrayList<>();
    private final Map<String, Link> links = new LinkedHashMap<>();
    private final StringBuilder gatewayRows = new StringBuilder("gateway,backup\n");
    private final StringBuilder deviceRows =
            new StringBuilder("device,gateway,wake_period_s,on_demand,allowance_ua,out_of_service,first\n");
    private final StringBuilder pointRows =
            new StringBuilder("device,point,role,type,min,max,initial,expires_s,deadband,unit\n");
    private final StringBuilder bags = new StringBuilder();

    /** One point of one device. */
    record Spot(String device, String point, Role role) {
        /** Such as {@code rd b1/d2 ("s0", > 4)}. */
        String line(String verb, Object field) {
            return verb + " " + device + " (\"" + point + "\", " + field + ")";
        }
    }

    RandomSite(Dice dice, boolean wordy) {
        this.wordy = wordy;
        buildings = names("b", dice.between(1, 3));
        gateways = names("b1/gw", dice.between(1, 3));
        for (int index = 0; index < gateways.size(); index++) {
            boolean backedUp = gateways.size() > 1 && dice.chance(0.7);
            lastGatewayIsBackedUp = backedUp;
            gatewayRows.append(
                    gateways.get(index) + "," + (backedUp ? gateways.get((index + 1) % gateways.size()) : "") + "\n");
        }
        double sleepers = dice.pick(List.of(0.0, 0.0, 0.15, 0.4));
        double frugal = dice.pick(List.of(0.0, 0.0, 0.0, 0.3));
        List<Role> roles = List.of(Role.values());
        int devices = dice.between(4, 10);
        for (int index = 0; index < devices; index++) {
            String name = buildings.get(index % buildings.size()) + "/d" + index;
            addDevice(dice, name, dice.chance(sleepers), dice.chance(frugal));
            addPoint(dice, name, index < roles.size() ? roles.get(index) : anyRole(dice), 0);
            boolean outOfService = wordy && index >= Role.values().length && dice.chance(0.15);
            deviceRows.append("," + (outOfService ? "yes" : "") + ","
                    + spots.get(spots.size() - 1).point() + "\n");
            for (int point = 1; point < 4 && dice.chance(0.35); point++) {
                addPoint(dice, name, anyRole(dice), point);
            }
        }
        for (String building : buildings) {
            bags.append("bag " + building + "/count holds (\"n\", 0)\n");
            bags.append("bag " + building + "/tokens holds (\"t\")" + ", (\"t\")".repeat(dice.between(0, 2)) + "\n");
            bags.append("bag " + building + "/pile" + (dice.chance(0.5) ? " holds (\"v\", 1), (\"v\", 7)\n" : "\n"));
        }
    }

    List<String> buildings() {
        return buildings;
    }

    List<String> gateways() {
        return gateways;
    }

    boolean lastGatewayIsBackedUp() {
        return lastGatewayIsBackedUp;
    }

    List<String> devices() {
        return List.copyOf(links.keySet());
    }

    Map<String, Link> links() {
        return links;
    }

    /** There is at least one of each role. */
    List<Spot> spots(Role... roles) {
        return spots.stream()
                .filter(spot -> List.of(roles).contains(spot.role()))
                .toList();
    }

    SiteFiles files(String rules) {
        return SiteFiles.of(Map.of(
                SiteFiles.GATEWAYS,
                gatewayRows.toString(),
                SiteFiles.DEVICES,
                deviceRows.toString(),
                SiteFiles.POINTS,
                pointRows.toString(),
                "rules/soak.rules",
                bags + "\n" + rules));
    }

    private void addDevice(Dice dice, String name, boolean sleeper, boolean frugal) {
        int periodS = dice.pick(sleeper ? List.of(1, 2, 5) : List.of(2, 5, 10, 20));
        String allowanceUa = dice.pick(frugal ? List.of("0.1", "0.3") : List.of("6", "6", "60"));
        deviceRows.append(String.join(
                ",", name, dice.pick(gateways), String.valueOf(periodS), sleeper ? "no" : "yes", allowanceUa));
        links.put(name, new Link(dice.hops(), dice.pick(List.of(0.0, 0.05, 0.1, 0.15, 0.2))));
    }

    private void addPoint(Dice dice, String device, Role role, int index) {
        String point = role.toString().substring(0, 2) + index;
        String rest =
                switch (role) {
                    case SENSOR -> "0,9," + (index > 0 && dice.chance(0.3) ? "" : dice.between(0, 9)) + ",";
                    case ACTUATOR -> "0,100,0,";
                    case EVENT -> "0,9,," + dice.pick(List.of("", "", "5", "never"));
                    case SLOT -> ",,0,";
                };
        pointRows.append(device + "," + point + "," + role + ",number," + rest
                + (wordy && role == Role.SENSOR && dice.chance(0.25) ? "," + dice.between(0, 2) : ",") + ",%\n");
        spots.add(new Spot(device, point, role));
    }

    private static Role anyRole(Dice dice) {
        return dice.pick(List.of(Role.SENSOR, Role.SENSOR, Role.ACTUATOR, Role.ACTUATOR, Role.EVENT, Role.SLOT));
    }

    private static List<String> names(String prefix, int count) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(number -> prefix + number)
                .toList();
    }
}
