package org.rouse.verification.report;

import static java.util.stream.Collectors.partitioningBy;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.FaultLine;
import org.rouse.record.RecordLine;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Times;
import org.rouse.verification.room.Expected;

/**
 * What one fault of a coordinator or a gateway cost. The firings that it <em>hit</em> use a building whose leader changed,
 * or a device of the gateway's cell.
 */
final class NodeFaults {
    private static final int MOST_FAULTS = 100;
    private static final long BEFORE_US = Times.SECOND_US;
    private static final long AFTER_US = 4 * Times.SECOND_US;

    /** Rows this soon after the fault count as its backlog, and so do later ones that waited over a second. */
    private static final long BACKLOG_US = Times.SECOND_US / 2;

    private final History history;
    private final FaultLine fault;
    private final ObjectNode json;

    private NodeFaults(History history, FaultLine fault, ObjectNode json) {
        this.history = history;
        this.fault = fault;
        this.json = json;
    }

    static void write(History history, List<Expected> expected, ArrayNode json) {
        List<FaultLine> faults = history.record().faults().stream()
                .filter(fault -> !fault.healed()
                        && (fault.target() == FaultLine.Target.COORDINATOR
                                || fault.target() == FaultLine.Target.GATEWAY))
                .limit(MOST_FAULTS)
                .toList();
        if (faults.isEmpty()) {
            return;
        }
        List<Expected> calm = expected.stream()
                .filter(firing -> faults.stream().noneMatch(fault -> isNear(fault, atUs(firing))))
                .toList();
        faults.forEach(fault -> new NodeFaults(history, fault, json.addObject()).write(expected, calm));
    }

    private void write(List<Expected> expected, List<Expected> calm) {
        json.put("t", fault.atUs() / 1000.0).put("do", fault.action()).put("name", fault.name());
        Predicate<Rule> hits = fault.target() == FaultLine.Target.GATEWAY ? writeCell() : writeBuildings();
        Map<String, Boolean> hitByRule = new HashMap<>();
        Predicate<Expected> isHit =
                firing -> hitByRule.computeIfAbsent(firing.rule().name(), name -> hits.test(firing.rule()));
        Map<Boolean, List<Expected>> near =
                expected.stream().filter(firing -> isNear(fault, atUs(firing))).collect(partitioningBy(isHit));
        List<Expected> hit = near.getOrDefault(true, List.of());
        WaitFigures.waits(hit).writeTo(json.putObject("hit_wait_ms"));
        json.put(
                "unserved",
                hit.stream().filter(firing -> firing.servedBy() == null).count());
        json.put(
                "last_act_ms",
                last(hit.stream()
                        .filter(firing -> firing.servedBy() != null)
                        .filter(firing ->
                                atUs(firing) <= fault.atUs() + BACKLOG_US || firing.waitUs() > Times.SECOND_US)
                        .mapToLong(NodeFaults::doneUs)));
        WaitFigures.waits(near.getOrDefault(false, List.of())).writeTo(json.putObject("other_wait_ms"));
        WaitFigures.waits(calm.stream().filter(isHit.negate()).toList()).writeTo(json.putObject("other_calm_wait_ms"));
        long[] unlocksUs = history.devices().stream()
                .flatMap(device -> device.locks().stream())
                .filter(lock -> lock.taken().atUs() <= fault.atUs())
                .mapToLong(lock -> lock.endUs(history.endUs()))
                .filter(endUs -> endUs > fault.atUs())
                .toArray();
        json.put("locks", unlocksUs.length).put("last_unlock_ms", last(LongStream.of(unlocksUs)));
    }

    private Predicate<Rule> writeBuildings() {
        Map<String, Long> terms = new HashMap<>();
        Set<String> buildings = new TreeSet<>();
        for (Attempt attempt : history.record().transactions()) {
            if (attempt.decidedUs() <= fault.atUs()) {
                terms.merge(attempt.home(), attempt.term(), Math::max);
            } else if (isNear(fault, attempt.decidedUs())
                    && attempt.term() > terms.getOrDefault(attempt.home(), Long.MAX_VALUE)) {
                buildings.add(attempt.home());
            }
        }
        buildings.forEach(json.putArray("new_leaders")::add);
        return rule -> rule.lines().stream()
                .map(Line::bag)
                .filter(Objects::nonNull)
                .anyMatch(bag -> buildings.contains(Names.building(bag)));
    }

    /** The struck gateway cannot have heard of a commit that came later, so the first such act is its backup's work. */
    private Predicate<Rule> writeCell() {
        Predicate<DeviceHistory> inCell = device -> device.spec().cell().equals(fault.name());
        List<DeviceHistory> devices = history.devices().stream().filter(inCell).toList();
        json.put(
                "backup_acts_ms",
                last(devices.stream()
                        .flatMap(device -> device.parts().stream())
                        .filter(part -> part.commit().decidedUs() > fault.atUs() + history.slackUs())
                        .flatMap(part -> part.changes().stream())
                        .mapToLong(DeviceLine::atUs)
                        .min()
                        .stream()));
        json.put(
                "joins",
                devices.stream()
                        .flatMap(device -> device.lines().stream())
                        .filter(line -> line.event() == DeviceLine.Event.RESTORE && line.atUs() > fault.atUs())
                        .count());
        long warmupUs = Times.micros(history.scenario().settings().warmup());
        List<RecordLine.WakeCalls> seconds = history.record().extras(RecordLine.WakeCalls.class).stream()
                .filter(second -> second.cell().equals(fault.name()) && second.atUs() >= warmupUs)
                .toList();
        json.put("most_calls_a_second", mostCalls(seconds, true));
        json.put("most_calls_a_calm_second", mostCalls(seconds, false));
        return rule -> history.devicesOf(rule.lines()).stream().anyMatch(inCell);
    }

    private long mostCalls(List<RecordLine.WakeCalls> seconds, boolean near) {
        return seconds.stream()
                .filter(second -> isNear(fault, second.atUs()) == near)
                .mapToLong(RecordLine.WakeCalls::count)
                .max()
                .orElse(0);
    }

    /** How long after the fault the last of these times is, or null if there is none. */
    private @Nullable BigDecimal last(LongStream timesUs) {
        OptionalLong lastUs = timesUs.max();
        return lastUs.isEmpty() ? null : Times.millis(lastUs.getAsLong() - fault.atUs());
    }

    private static boolean isNear(FaultLine fault, long atUs) {
        return atUs >= fault.atUs() - BEFORE_US && atUs < fault.atUs() + AFTER_US;
    }

    private static long atUs(Expected firing) {
        return firing.stimulus().atUs();
    }

    private static long doneUs(Expected firing) {
        return atUs(firing) + Times.micros(firing.rule().dwell()) + firing.waitUs();
    }
}
