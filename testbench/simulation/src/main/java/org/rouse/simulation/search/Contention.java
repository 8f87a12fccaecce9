package org.rouse.simulation.search;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.rouse.replication.LogSizes;
import org.rouse.scenario.Link;
import org.rouse.scenario.Request;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Settings;
import org.rouse.scenario.Stimulus;
import org.rouse.scenario.generation.Dice;
import org.rouse.site.Site;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.site.SiteMistakes;
import org.rouse.tuples.Value;

/** A tiny site, and a second or two of transactions and firings that contend for the same few things in it. */
final class Contention {
    static final int DURATION_MS = 4_000;
    static final int TOKENS_A_BUILDING = 3;

    /** A transaction that names it holds its other branches, and then aborts. */
    static final String DEAD_LAMP = "b1/lamp";

    private static final String POINTS = """
            @/fan,v,actuator,number,0,
            @/valve,v,actuator,number,0,
            @/valve,ppm,sensor,number,1500,
            @/lamp,v,actuator,number,0,
            @/co2,ppm,sensor,number,1500,
            @/door,badge,event,number,,%s
            @/panel,t,slot,number,#9,
            @/panel,n,slot,number,0,
            """;
    private static final int MOST_DRAWS = 5;
    private static final String BAGS = """
            bag @/tokens holds ("t", #1), ("t", #2)
            bag @/count holds ("n", 0)
            bag @/notes
            bag @/jobs
            bag @/flags
            """;
    private static final String IDLE_RULE = """
            rule idle
            when
              rd b1/notes ("never")
              rd b2/count ("never", _)
              rd b2/panel ("t", 0)
            do
              put b1/jobs ("never")
            end
            """;

    private final List<String> buildings;
    private final Map<String, String> tables = new TreeMap<>();
    private final Map<String, Link> links = new HashMap<>();
    private final Contenders contenders;
    private final String rules;
    private final Site site;
    private final Settings settings;
    private final LogSizes logSizes;

    Contention(long seed) {
        Dice dice = new Dice(seed);
        buildings = dice.chance(0.65) ? List.of("b1", "b2") : List.of("b1", "b2", "b3");
        drawTables(dice.split());
        contenders = drawAccepted(dice);
        rules = forEachBuilding(BAGS) + contenders.rules();
        site = SiteLoader.load(files(rules));
        int coordinators = dice.chance(0.75) ? 3 : 5;
        settings = Settings.of(seed, Duration.ZERO, Duration.ofMillis(DURATION_MS))
                .withCluster(coordinators, dice.pick(List.of(3, coordinators)))
                .withRadio(
                        dice.chance(0.3)
                                ? new Settings.Radio(Duration.ZERO, Duration.ofMillis(12), 0.1, 0.1)
                                : Settings.Radio.DEFAULT)
                .withWire(
                        dice.chance(0.25)
                                ? new Settings.Wire(Duration.ofMillis(dice.pick(List.of(2, 10, 30))), 0)
                                : Settings.Wire.PERFECT);
        logSizes = dice.chance(0.3) ? new LogSizes(2_048, 4_000, 2_000, 4_096) : LogSizes.DEFAULT;
    }

    List<String> buildings() {
        return buildings;
    }

    LogSizes logSizes() {
        return logSizes;
    }

    SiteFiles edited() {
        return files(rules + IDLE_RULE);
    }

    /** See {@link TargetedFaults#roomChangesUs}. */
    Scenario scenario(long roomChangesUs) {
        List<Stimulus> drawn = new ArrayList<>(contenders.stimuli());
        for (String building : roomChangesUs > 0 ? buildings : List.<String>of()) {
            for (String device : List.of("/co2", "/valve")) {
                drawn.add(new Stimulus(0, roomChangesUs, building + device, "ppm", Value.of(5), List.of()));
            }
        }
        drawn.sort(Comparator.comparingLong(Stimulus::atUs));
        List<Stimulus> rows = new ArrayList<>();
        drawn.forEach(each -> rows.add(
                new Stimulus(rows.size() + 1, each.atUs(), each.device(), each.point(), each.value(), List.of())));
        List<Request> requests = contenders.requests().stream()
                .sorted(Comparator.comparingLong(Request::atUs))
                .toList();
        return new Scenario(files(rules), site, settings, links, rows, requests);
    }

    /** Now and then a rule is drawn whose lines rule one another out, and a site may not have that. */
    private Contenders drawAccepted(Dice dice) {
        for (int draws = 1; ; draws++) {
            Contenders drawn = new Contenders(dice.split(), buildings);
            try {
                SiteLoader.load(files(forEachBuilding(BAGS) + drawn.rules()));
                return drawn;
            } catch (SiteMistakes refused) {
                if (draws == MOST_DRAWS) {
                    throw refused;
                }
            }
        }
    }

    private void drawTables(Dice dice) {
        boolean backups = dice.chance(0.5);
        boolean sleepers = dice.chance(0.25);
        boolean oneCell = dice.chance(0.2);
        double loss = dice.pick(List.of(0.0, 0.0, 0.1, 0.3));
        StringBuilder gateways = new StringBuilder("gateway,backup\n");
        StringBuilder devices = new StringBuilder("device,gateway,wake_period_s,on_demand,mains\n");
        for (String building : buildings) {
            String next = buildings.get((buildings.indexOf(building) + 1) % buildings.size());
            gateways.append(building + "/gw," + (backups ? next + "/gw" : "") + "\n");
            for (String device : List.of("fan", "valve", "lamp", "co2", "door", "panel")) {
                boolean sleeper = sleepers && !device.equals("lamp") && dice.chance(0.4);
                devices.append("%s/%s,%s/gw,%s,yes\n"
                        .formatted(building, device, oneCell ? "b1" : building, sleeper ? "1,no" : "5,yes"));
                links.put(building + "/" + device, new Link(dice.between(1, 2), dice.chance(0.5) ? loss : 0));
            }
        }
        tables.put(SiteFiles.GATEWAYS, gateways.toString());
        tables.put(SiteFiles.DEVICES, devices.toString());
        tables.put(
                SiteFiles.POINTS,
                "device,point,role,type,initial,expires_s\n"
                        + forEachBuilding(POINTS.formatted(dice.pick(List.of("never", "never", "1", "2")))));
    }

    private String forEachBuilding(String text) {
        StringBuilder all = new StringBuilder();
        buildings.forEach(building -> all.append(text.replace("@", building).replace("#", building.substring(1))));
        return all.toString();
    }

    private SiteFiles files(String ruleText) {
        TreeMap<String, String> files = new TreeMap<>(tables);
        files.put("rules/site.rules", ruleText);
        return new SiteFiles(files);
    }
}
