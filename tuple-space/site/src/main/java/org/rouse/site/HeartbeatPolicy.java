package org.rouse.site;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rouse.rules.Aggregate;
import org.rouse.rules.Fitness;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Relation;
import org.rouse.tuples.Value;

/** Which devices have to be heard more often than their firmware speaks by itself. */
public final class HeartbeatPolicy {
    /** With the few seconds that a gateway needs to be sure, a device is then missed within a minute. */
    public static final Duration DEPENDED_ON = Duration.ofSeconds(50);

    static final String COLUMN = "heartbeat_s";

    private static final Duration SHORTEST = Duration.ofSeconds(5);
    /** Firmware speaks at least this often. */
    private static final Duration LONGEST = Duration.ofMinutes(10);

    private HeartbeatPolicy() {}

    /** By device, in the site's order: its {@code heartbeat_s}, or the default if a safety rule or a health line depends on it. */
    public static Map<String, Duration> of(Site site) {
        Set<String> dependedOn = new HashSet<>();
        Set<Line.Seek> onHealth = new HashSet<>();
        Map<String, List<String>> aggregates = new HashMap<>();
        for (StoreBag bag : site.bags()) {
            if (bag.derivation() instanceof Aggregate aggregate) {
                aggregates.put(bag.name(), aggregate.devices());
            }
        }
        for (Rule rule : site.rules()) {
            if (rule.watchOnly()) {
                continue;
            }
            if (rule.priority() == Priority.SAFETY) {
                site.devicesOf(rule).forEach(device -> dependedOn.add(device.name()));
                rule.lines()
                        .forEach(line ->
                                dependedOn.addAll(requireNonNullElse(aggregates.remove(line.bag()), List.of())));
            }
            for (Line line : rule.lines()) {
                if (line instanceof Line.Seek seek && Names.isHealth(seek.bag()) && onHealth.add(seek)) {
                    addWatched(site, seek, dependedOn);
                }
            }
        }
        Map<String, Duration> heartbeats = new LinkedHashMap<>();
        for (SiteDevice device : site.devices()) {
            Duration heartbeat = device.heartbeat() != null
                    ? device.heartbeat()
                    : dependedOn.contains(device.name()) ? DEPENDED_ON : LONGEST;
            if (heartbeat.compareTo(LONGEST) < 0 && !device.outOfService()) {
                heartbeats.put(device.name(), heartbeat);
            }
        }
        return heartbeats;
    }

    static Duration read(Row row) {
        Duration heartbeat = row.seconds(COLUMN, LONGEST);
        if (heartbeat.compareTo(SHORTEST) < 0) {
            throw row.bad(COLUMN, "is below " + SHORTEST.toSeconds() + " seconds, which would keep the radio busy");
        }
        return heartbeat;
    }

    /** A line that is about any device depends on them all, unless it cannot tell a silent one from a sound one. */
    private static void addWatched(Site site, Line.Seek line, Set<String> watched) {
        if (line.fields().size() != 2) {
            return;
        }
        Condition device = line.fields().get(0).condition();
        Line.Field state = line.fields().get(1);
        if (device instanceof Condition.Compare named
                && named.relation() == Relation.EQUAL
                && named.operand() instanceof Value.Text name) {
            watched.add(name.text());
        } else if (state.variable() != null || accepts(state, Fitness.SILENT) != accepts(state, Fitness.OK)) {
            site.devices().stream()
                    .filter(one ->
                            one.building().equals(Names.building(line.bag())) && device.accepts(Value.of(one.name())))
                    .forEach(one -> watched.add(one.name()));
        }
    }

    private static boolean accepts(Line.Field state, Fitness fitness) {
        return state.condition().accepts(Value.of(fitness.toString()));
    }
}
