package org.rouse.scenario.generation;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.rouse.scenario.Link;
import org.rouse.site.Place;
import org.rouse.site.SiteFiles;

/** The text of a site's files, and the links of its devices, as they are filled in. */
final class SiteSheets {
    private static final List<Integer> WAKE_PERIODS_S = List.of(5, 10, 10, 20);

    private final Dice dice;
    private final String allowance;
    private final StringBuilder gateways = new StringBuilder("gateway,backup\n");
    private final StringBuilder devices = new StringBuilder("device,gateway,wake_period_s,on_demand");
    private final StringBuilder points = new StringBuilder("device,point,role,type,min,max,initial\n");
    private final StringBuilder buildings = new StringBuilder();
    private final StringBuilder rules = new StringBuilder();
    private final Map<String, Link> links = new LinkedHashMap<>();

    SiteSheets(Dice dice, double allowanceUa) {
        this.dice = dice;
        this.allowance = allowanceUa > 0 ? "," + BigDecimal.valueOf(allowanceUa).toPlainString() : "";
        devices.append(allowance.isEmpty() ? "\n" : ",allowance_ua\n");
    }

    static String gatewayOf(String floor) {
        return floor + "/gw";
    }

    void building(String name, String site) {
        buildings.append(site.equals(Place.DATA_CENTRES) ? "" : name + "," + site + "\n");
    }

    void gateway(String floor, String backupFloor) {
        gateways.append(gatewayOf(floor) + "," + (backupFloor.equals(floor) ? "" : gatewayOf(backupFloor)) + "\n");
    }

    /** A device of one point, which is given as the rest of its row in points.csv. Its name starts with its floor. */
    void device(String name, int hops, String point) {
        String floor = name.substring(0, name.indexOf('/', name.indexOf('/') + 1));
        devices.append(name + "," + gatewayOf(floor) + "," + dice.pick(WAKE_PERIODS_S) + ",yes" + allowance + "\n");
        points.append(name + "," + point + "\n");
        links.put(name, new Link(hops, dice.between(50, 200) / 1000.0));
    }

    void rules(String text) {
        rules.append(text).append('\n');
    }

    void rule(String heading, String when, List<String> actions) {
        rules("rule " + heading + "\nwhen\n  " + when + "\ndo\n  " + String.join("\n  ", actions) + "\nend\n");
    }

    Map<String, Link> links() {
        return links;
    }

    SiteFiles files() {
        Map<String, String> files = new HashMap<>(Map.of(
                SiteFiles.GATEWAYS,
                gateways.toString(),
                SiteFiles.DEVICES,
                devices.toString(),
                SiteFiles.POINTS,
                points.toString(),
                "rules/campus.rules",
                rules.toString()));
        if (!buildings.isEmpty()) {
            files.put(SiteFiles.BUILDINGS, "building,site\n" + buildings);
        }
        return SiteFiles.of(files);
    }
}
