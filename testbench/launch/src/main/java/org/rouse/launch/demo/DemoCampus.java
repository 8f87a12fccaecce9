package org.rouse.launch.demo;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.rouse.scenario.Link;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Settings;
import org.rouse.site.Place;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;

/** Two buildings of two floors. Each floor has a gateway that backs up the other's, and two labs. */
final class DemoCampus {
    /** The air of the other labs never changes, so their devices are free for a visitor's own transactions. */
    static final List<String> BUSY_LABS = List.of("b01/c01/lab-1", "b02/c01/lab-1", "b01/c02/lab-1", "b02/c02/lab-1");

    static final String QUIET_LAB = "b01/c01/lab-2";

    static final List<String> SITES = List.of("north", "south");

    private static final Map<String, String> POINTS = Map.of(
            "co2", "ppm,sensor,number,0,10000,600",
            "hood", "running,sensor,boolean,,,true",
            "damper-a", "position,actuator,number,0,100,20",
            "damper-b", "position,actuator,number,0,100,20",
            "fan", "speed,actuator,number,0,100,30");

    private DemoCampus() {}

    /** With b01 at the site north and b02 at south, each of three coordinators, and three data centres of one. */
    static Scenario atTwoSites() throws IOException {
        Scenario flat = scenario();
        Map<String, String> files = new HashMap<>(flat.siteFiles().files());
        files.put(SiteFiles.BUILDINGS, table(List.of("building,site", "b01," + SITES.get(0), "b02," + SITES.get(1))));
        List<Place> places = Stream.concat(Stream.of(Place.DATA_CENTRES), SITES.stream())
                .flatMap(site ->
                        Stream.of(1, 2, 3).map(room -> new Place(site, (site.isEmpty() ? "dc-" : "room-") + room)))
                .toList();
        Settings settings = flat.settings().withGeography(new Settings.Geography(places, Duration.ofMillis(20)));
        return new Scenario(
                SiteFiles.of(files),
                SiteLoader.load(SiteFiles.of(files)),
                settings,
                flat.links(),
                List.of(),
                List.of());
    }

    static Scenario scenario() throws IOException {
        List<String> gateways = new ArrayList<>(List.of("gateway,backup"));
        // These labs purge far more often than a real battery is meant for.
        List<String> devices = new ArrayList<>(List.of("device,gateway,wake_period_s,on_demand,allowance_ua"));
        List<String> points = new ArrayList<>(List.of("device,point,role,type,min,max,initial"));
        Map<String, Link> links = new HashMap<>();
        for (String building : List.of("b01", "b02")) {
            for (int floor = 1; floor <= 2; floor++) {
                String cell = building + "/c0" + floor;
                gateways.add(cell + "/gw," + building + "/c0" + (3 - floor) + "/gw");
                for (String lab : List.of(cell + "/lab-1/", cell + "/lab-2/")) {
                    for (String kind : POINTS.keySet().stream().sorted().toList()) {
                        devices.add(lab + kind + "," + cell + "/gw,10,yes,600");
                        points.add(lab + kind + "," + POINTS.get(kind));
                        links.put(lab + kind, new Link(floor, 0.1));
                    }
                }
            }
        }
        SiteFiles files = SiteFiles.of(Map.of(
                SiteFiles.GATEWAYS,
                table(gateways),
                SiteFiles.DEVICES,
                table(devices),
                SiteFiles.POINTS,
                table(points),
                "rules/labs.rules",
                rules()));
        Settings settings = Settings.of(1, Duration.ZERO, Duration.ofHours(1));
        return new Scenario(files, SiteLoader.load(files), settings, links, List.of(), List.of());
    }

    private static String table(List<String> rows) {
        return String.join("\n", rows) + "\n";
    }

    private static String rules() throws IOException {
        try (InputStream text = Objects.requireNonNull(DemoCampus.class.getResourceAsStream("labs.rules"))) {
            return new String(text.readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
