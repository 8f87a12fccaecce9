package org.rouse.sequences;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.rouse.coordinator.plans.Compression;
import org.rouse.coordinator.plans.PlanCompiler;
import org.rouse.hardware.DeviceSetup;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.rules.ClockFace;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.rules.ScheduleText;
import org.rouse.rules.WeeklySchedule;
import org.rouse.scenario.Link;
import org.rouse.site.Point;
import org.rouse.site.Site;
import org.rouse.site.SiteDevice;
import org.rouse.site.StoreBag;
import org.rouse.tuples.Value;
import org.rouse.wire.CellSecret;

/** What all of a site's tests share: the buildings' plans, which of them rules tie together, and the minutes that rules notice. */
final class SitePlans {
    private static final CellSecret UNUSED_SECRET = CellSecret.derive(new byte[32], "bench");

    /** The minutes of an hour that some line can tell from the minute before. */
    final BitSet minutes = new BitSet();

    private final Site site;
    private final Map<String, List<Rule>> loops = new HashMap<>();
    private final Map<String, BuildingPlan> plans = new HashMap<>();
    private final Map<String, Set<String>> neighbours = new HashMap<>();

    SitePlans(Site site) {
        this.site = site;
        PlanCompiler.compile(site, 1, List.of(), List.of(), List.of())
                .changedPlans()
                .forEach(stored -> plans.put(stored.getBuilding(), Compression.plan(stored)));
        for (StoreBag bag : site.bags()) {
            if (bag.derivation() instanceof WeeklySchedule schedule) {
                minutes.or(ScheduleText.minutesOfTheHour(schedule.toString()));
            }
        }
        for (Rule rule : site.rules()) {
            for (Line line : rule.lines()) {
                if (line instanceof Line.Seek seek && seek.bag().equals(Names.CLOCK)) {
                    noteMinutes(seek);
                }
            }
            String home = rule.home();
            if (rule.isLoop()) {
                loops.computeIfAbsent(home, any -> new ArrayList<>()).add(rule);
            }
            for (String building : buildingsOf(rule.lines())) {
                neighbours.computeIfAbsent(home, any -> new HashSet<>()).add(building);
                neighbours.computeIfAbsent(building, any -> new HashSet<>()).add(home);
            }
        }
    }

    List<Rule> loopsOf(String building) {
        return loops.getOrDefault(building, List.of());
    }

    private void noteMinutes(Line.Seek line) {
        if (line.fields().size() != 2 || !line.fields().get(0).condition().accepts(Value.of(ClockFace.MINUTE))) {
            return;
        }
        Line.Field field = line.fields().get(1);
        for (int minute = 1; minute < 60; minute++) {
            boolean fits = field.condition().accepts(Value.of(minute));
            if (fits != field.condition().accepts(Value.of(minute - 1L)) || (fits && field.variable() != null)) {
                minutes.set(minute);
            }
        }
    }

    /** Those of the lines' bags, and of the devices whose health they read. */
    static Set<String> buildingsOf(List<Line> lines) {
        Set<String> buildings = new HashSet<>();
        for (Line line : lines) {
            String bag = line.bag();
            if (line instanceof Line.Seek seek
                    && Names.isHealth(seek.bag())
                    && seek.fields().get(0).condition().only() instanceof Value.Text device) {
                buildings.add(Names.building(device.text()));
            } else if (bag != null && !Names.belongsToNoBuilding(bag)) {
                buildings.add(Names.building(bag));
            }
        }
        return buildings;
    }

    /** The plans of these buildings, and of all that can affect them or be affected. */
    List<BuildingPlan> around(Set<String> named) {
        Set<String> reached = new TreeSet<>();
        Deque<String> next = new ArrayDeque<>(named.isEmpty() ? plans.keySet() : named);
        while (!next.isEmpty()) {
            String building = next.remove();
            if (reached.add(building)) {
                next.addAll(neighbours.getOrDefault(building, Set.of()));
            }
        }
        return reached.stream().map(plans::get).filter(Objects::nonNull).toList();
    }

    /** Wired equipment with many points has them in the order of their names, and any device may. */
    DeviceSetup setup(String name) {
        SiteDevice device = requireNonNull(site.device(name));
        List<Point> points = device.points().stream()
                .sorted(Comparator.comparing(Point::name))
                .toList();
        return DeviceSetup.of(
                new SiteDevice(
                        name,
                        device.cell(),
                        device.wakePeriod(),
                        device.onDemand(),
                        device.allowanceUa(),
                        points,
                        device.labels()),
                new Link(1, 0),
                UNUSED_SECRET);
    }
}
