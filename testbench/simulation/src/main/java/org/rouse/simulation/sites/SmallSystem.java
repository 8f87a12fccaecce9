package org.rouse.simulation.sites;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.rouse.scenario.Link;
import org.rouse.scenario.Request;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Settings;
import org.rouse.scenario.Stimulus;
import org.rouse.scenario.generation.Dice;
import org.rouse.site.Place;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.tuples.Value;

/**
 * A health system small enough to play thousands of times. Each building has one cell, with a lab whose fan and damper follow its air, and a
 * door whose badges its site counts. The clinic is kept in the data centres, and adds up the badges of all.
 */
public final class SmallSystem {
    public static final String CLINIC = "clinic";
    public static final List<String> SITES = List.of("north", "south");

    private static final List<String> BUILDINGS = List.of("north-1", "north-2", "south-1", CLINIC);
    private static final List<String> POINTS = List.of(
            "co2,ppm,sensor,number,0",
            "reader,badge,event,number,",
            "fan,speed,actuator,number,0",
            "damper,position,actuator,number,0");

    private final Map<String, String> files = new TreeMap<>();
    private final Map<String, Link> links = new LinkedHashMap<>();
    private final List<Stimulus> stimuli = new ArrayList<>();

    public SmallSystem() {
        add(SiteFiles.GATEWAYS, "gateway");
        add(SiteFiles.DEVICES, "device,gateway,wake_period_s,on_demand,allowance_ua");
        add(SiteFiles.POINTS, "device,point,role,type,initial");
        add(SiteFiles.BUILDINGS, "building,site");
        BUILDINGS.forEach(this::furnish);
        rules("""
                bag south-1/purges
                bag clinic/entries
                bag clinic/total holds ("count", 0)
                bag {b}/notes for b in *
                rule add-up
                when
                  get clinic/entries (_, _)
                do
                  get clinic/total ("count", ?n)
                  put clinic/total ("count", ?n + 1)
                end
                """);
    }

    public static List<String> buildings() {
        return BUILDINGS;
    }

    public static String siteOf(String building) {
        return building.equals(CLINIC) ? Place.DATA_CENTRES : building.substring(0, building.indexOf('-'));
    }

    /** Three data centres with so many coordinators each, and three coordinators at each site. */
    public static List<Place> places(int inADataCentre) {
        List<Place> places = new ArrayList<>();
        Stream.of("dc-1", "dc-2", "dc-3")
                .forEach(
                        room -> places.addAll(Collections.nCopies(inADataCentre, new Place(Place.DATA_CENTRES, room))));
        SITES.forEach(site -> Stream.of("a", "b", "c").forEach(room -> places.add(new Place(site, room))));
        return places;
    }

    /** In each building the air changes, and a badge is shown, every one to three times this gap. */
    public SmallSystem busy(Dice dice, Duration gap, Duration until) {
        int gapMs = (int) gap.toMillis();
        for (String building : BUILDINGS) {
            int count = 0;
            for (long atMs = dice.between(1, gapMs); atMs < until.toMillis(); atMs += dice.between(gapMs, 3 * gapMs)) {
                Value value = Value.of(++count);
                stimuli.add(
                        new Stimulus(0, atMs * 1000, building + "/co2", "ppm", value, List.of("purge:" + building)));
                stimuli.add(new Stimulus(
                        0, atMs * 1000, building + "/reader", "badge", value, List.of("admit:" + building)));
            }
        }
        return this;
    }

    public SmallSystem rules(String text) {
        add("rules/all.rules", text);
        return this;
    }

    public Scenario scenario(Settings settings, List<Request> requests) {
        List<Stimulus> rows = new ArrayList<>();
        stimuli.stream()
                .sorted(Comparator.comparingLong(Stimulus::atUs))
                .forEach(row -> rows.add(new Stimulus(
                        rows.size() + 1, row.atUs(), row.device(), row.point(), row.value(), row.expects())));
        SiteFiles written = SiteFiles.of(files);
        return new Scenario(written, SiteLoader.load(written), settings, links, rows, requests);
    }

    private void furnish(String building) {
        add(SiteFiles.GATEWAYS, building + "/gw");
        add(SiteFiles.BUILDINGS, building + "," + siteOf(building));
        for (String point : POINTS) {
            String device = building + "/" + point.substring(0, point.indexOf(','));
            add(SiteFiles.DEVICES, device + "," + building + "/gw,5,yes,6000");
            add(SiteFiles.POINTS, building + "/" + point);
            links.put(device, new Link(1, 0.1));
        }
        rules("""
                bag HERE/entered holds ("count", 0)
                rule purge:HERE
                when
                  rd HERE/co2 ("ppm", ?x > 0)
                do
                  put HERE/fan ("speed", ?x)
                  put HERE/damper ("position", ?x)
                then
                  put south-1/purges ("HERE", ?x)
                end
                rule admit:HERE
                when
                  get HERE/reader ("badge", ?id)
                do
                  get FIRST/entered ("count", ?n)
                  put FIRST/entered ("count", ?n + 1)
                  put clinic/entries ("HERE", ?n + 1)
                end
                """.replace("HERE", building).replace("FIRST", building.replace("-2", "-1")));
    }

    private void add(String file, String row) {
        files.merge(file, row + "\n", String::concat);
    }
}
