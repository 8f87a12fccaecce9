package org.rouse.verification.history;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.rouse.record.DeviceLine;
import org.rouse.record.FaultLine;
import org.rouse.rules.Rule;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Wan;
import org.rouse.site.SiteGateway;

/** When the conditions of the time bounds did not hold, from the faults as they really struck. */
public final class Outages {
    private record Struck(FaultLine.Target target, String name, String action) {}

    /** How long nodes may take to elect, rejoin and catch up. */
    private static final long SETTLING_US = 5 * Times.SECOND_US;

    private final Scenario scenario;
    private final Map<Struck, List<Spans.Span>> faults = new HashMap<>();
    private final Map<String, Spans> cells = new HashMap<>();
    private final Map<String, Spans> devices = new ConcurrentHashMap<>();
    private final Spans pauses;
    private final Wan wan;
    private final SiteOutages sites;

    Outages(Scenario scenario, List<FaultLine> lines) {
        this.scenario = scenario;
        Map<Struck, Deque<Long>> open = new HashMap<>();
        for (FaultLine line : lines) {
            Struck struck = new Struck(line.target(), line.name(), line.action());
            Deque<Long> sinceUs = open.computeIfAbsent(struck, any -> new ArrayDeque<>());
            if (!line.healed()) {
                sinceUs.add(line.atUs());
            } else if (!sinceUs.isEmpty()) {
                note(struck, sinceUs.remove(), line.atUs());
            }
        }
        open.forEach((struck, sinceUs) -> sinceUs.forEach(fromUs -> note(struck, fromUs, Spans.FOREVER_US)));
        this.pauses = disturbing(FaultLine.Target.BUILDING);
        this.sites = new SiteOutages(scenario, lines, this::lineDown, pauses);
        this.wan = Wan.of(scenario);
        for (SiteGateway gateway : scenario.site().gateways()) {
            Spans unserved = absent(gateway.name())
                    .intersection(gateway.backup() == null ? Spans.ALWAYS : absent(gateway.backup()));
            Spans jammed = struck(FaultLine.Target.GATEWAY, gateway.name(), "jam");
            cells.put(gateway.name(), unserved.union(jammed));
        }
    }

    /** When some building was paused, or had only just resumed. */
    public Spans ofPauses() {
        return pauses;
    }

    /** When the device's own gateway or its backup was away, even if the other served. */
    public Spans ofGateways(DeviceHistory device) {
        return scenario.site().gateways().stream()
                .filter(gateway -> gateway.name().equals(device.spec().cell()))
                .flatMap(gateway -> Stream.of(gateway.name(), gateway.backup()))
                .filter(Objects::nonNull)
                .map(this::absent)
                .reduce(Spans.NONE, Spans::union);
    }

    /** When an operator's action of this kind was in force on the rule. */
    public Spans on(Rule rule, String action) {
        return struck(FaultLine.Target.RULE, rule.name(), action);
    }

    /** When some shard may have had no majority, or was paused, or was cut off from another. */
    public Spans ofShards() {
        return sites.anywhere();
    }

    /** When the cell's gateway, or its backup, served badly. */
    public Spans ofSlowGateways(String cell) {
        return scenario.site().gateways().stream()
                .filter(gateway -> gateway.name().equals(cell))
                .flatMap(gateway -> Stream.concat(Stream.of(cell), Stream.ofNullable(gateway.backup())))
                .map(name -> struck(FaultLine.Target.GATEWAY, name, "slow"))
                .reduce(Spans.NONE, Spans::union);
    }

    /** When any fault was in force on a node of this kind, or had only just ended. */
    public Spans disturbing(FaultLine.Target target) {
        return new Spans(faults.entrySet().stream()
                .filter(struck -> struck.getKey().target() == target)
                .filter(struck -> !struck.getKey().action().equals("clock-jump"))
                .flatMap(struck -> struck.getValue().stream())
                .map(span -> new Spans.Span(span.fromUs(), span.toUs() + SETTLING_US))
                .toList());
    }

    /** When the device lacked power, a radio path, both its gateways, or a shard's majority. */
    public Spans of(DeviceHistory device) {
        return devices.computeIfAbsent(
                device.name(),
                name -> scenario.link(name).loss() >= 1
                        ? Spans.ALWAYS
                        : struck(FaultLine.Target.DEVICE, name, "kill", "wipe", "jam")
                                .union(unpowered(device))
                                .union(cells.getOrDefault(device.spec().cell(), Spans.NONE))
                                .union(sites.of(Stream.of(device.spec().building()))));
    }

    /** When a transaction on these devices was bound to fail: an outage, a manual override or a broken sensor. */
    public Spans preventing(Collection<DeviceHistory> participants) {
        Spans all = sites.of(participants.stream().map(device -> device.spec().building()));
        for (DeviceHistory device : participants) {
            all = all.union(of(device))
                    .union(struck(FaultLine.Target.DEVICE, device.name(), "override", "fault", "out-of-service"))
                    .union(device.broken());
        }
        return all;
    }

    /** When a fault with one of these actions was in force on the device itself. */
    public Spans on(DeviceHistory device, String... actions) {
        return struck(FaultLine.Target.DEVICE, device.name(), actions);
    }

    private void note(Struck struck, long fromUs, long toUs) {
        faults.computeIfAbsent(struck, any -> new ArrayList<>()).add(new Spans.Span(fromUs, toUs));
    }

    private Spans absent(String gateway) {
        String line = wan.lineOf(gateway);
        boolean hasCoordinators = scenario.settings().geography().places().stream()
                .anyMatch(place -> place.site().equals(line));
        return struck(FaultLine.Target.GATEWAY, gateway, "kill", "pause", "isolate")
                .union(hasCoordinators ? Spans.NONE : lineDown(line));
    }

    private Spans lineDown(String line) {
        return struck(FaultLine.Target.LINE, line, "cut");
    }

    private Spans struck(FaultLine.Target target, String name, String... actions) {
        List<Spans.Span> spans = new ArrayList<>();
        for (String action : actions) {
            spans.addAll(faults.getOrDefault(new Struck(target, name, action), List.of()));
        }
        return spans.isEmpty() ? Spans.NONE : new Spans(spans);
    }

    /** When the device had no power. A hook inside a flash write can cut it too, which no fault line tells of. */
    public Spans unpowered(DeviceHistory device) {
        List<Spans.Span> spans = new ArrayList<>();
        long offSinceUs = Spans.FOREVER_US;
        for (DeviceLine line : device.interrupted() ? device.lines() : List.<DeviceLine>of()) {
            if (line.event() == DeviceLine.Event.OFF) {
                offSinceUs = Math.min(offSinceUs, line.atUs());
            } else if (line.event() == DeviceLine.Event.BOOT && offSinceUs <= line.atUs()) {
                spans.add(new Spans.Span(offSinceUs, line.atUs()));
                offSinceUs = Spans.FOREVER_US;
            }
        }
        if (offSinceUs < Spans.FOREVER_US) {
            spans.add(new Spans.Span(offSinceUs, Spans.FOREVER_US));
        }
        return new Spans(spans);
    }
}
