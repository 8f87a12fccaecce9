package org.rouse.verification.checks;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.record.DeviceLine;
import org.rouse.record.FaultLine;
import org.rouse.record.RecordLine;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Matcher;
import org.rouse.site.Point;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Value;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;

/**
 * Finds, from what devices published, the matches of a rule that surely reached its shard and ended there. It knows rules
 * whose {@code when} reads only sensors of one building, and rules whose {@code when} takes one event.
 */
final class EndedMatches {
    private static final int MOST_DEVICES = 8;

    /**
     * @param begin the line that began it
     * @param overUs when the shard knew that it was over, at the latest
     * @param event whether it is an event that nobody took
     */
    record Match(DeviceLine begin, long overUs, boolean event) {}

    private record Source(DeviceHistory device, Point point) {
        List<DeviceLine> publishes() {
            return device.publishes(point.name());
        }
    }

    private record Id(String device, long id) {}

    private final History history;
    private final Map<Id, Long> loggedUs = new HashMap<>();
    private final Set<Id> taken = new HashSet<>();
    private final boolean leadersFailed;

    EndedMatches(History history) {
        this.history = history;
        history.record()
                .extras(RecordLine.ShownSample.class)
                .forEach(line -> loggedUs.put(new Id(line.device(), line.id()), line.atUs()));
        history.commits().stream()
                .flatMap(commit -> commit.ops().stream())
                .filter(op -> op.verb() == RecordedOp.Verb.GET)
                .forEach(op -> taken.add(new Id(op.bag(), op.id())));
        leadersFailed =
                history.record().faults().stream().anyMatch(fault -> fault.target() == FaultLine.Target.COORDINATOR);
    }

    boolean leadersFailed() {
        return leadersFailed;
    }

    /** In the order of their beginnings. */
    List<Match> of(Rule rule) {
        Set<Source> sources = new LinkedHashSet<>();
        for (Line line : rule.when()) {
            if (line instanceof Line.Seek seek) {
                Source source = source(seek);
                if (source == null) {
                    return List.of();
                }
                sources.add(source);
            }
        }
        boolean local = buildings(rule.lines()) == 1;
        if (buildings(rule.when()) != 1 || (!local && history.hadFaults())) {
            return List.of();
        }
        // Another building's shard hears of a sample a little after its own.
        long lagUs = history.slackUs() + (local ? 0 : RuleWatch.HEARD_WITHIN_US);
        if (sources.stream().allMatch(source -> source.point.role() == Point.Role.SENSOR)) {
            return ofReadings(rule, sources, lagUs);
        }
        boolean takesOneEvent = rule.dwell().isZero()
                && rule.when().get(0).is(Line.Verb.GET)
                && rule.when().stream().skip(1).allMatch(Line.If.class::isInstance);
        return takesOneEvent ? ofEvents(rule, sources.iterator().next()) : List.of();
    }

    private List<Match> ofEvents(Rule rule, Source source) {
        List<Match> matches = new ArrayList<>();
        if (source.point.role() != Point.Role.EVENT || source.point.expiry() == null) {
            return matches;
        }
        long lifeUs = Times.micros(source.point.expiry()) + RuleWatch.HEARD_WITHIN_US;
        for (DeviceLine event : source.publishes()) {
            long heardUs = loggedUs(event);
            // After a power cut nobody knows an event's age.
            long agedFromUs = source.device.interrupted() ? heardUs : history.takenUs(event);
            if (event.atUs() >= 0
                    && heardUs + RuleWatch.HEARD_WITHIN_US < history.endUs()
                    && history.outages().ofShards().longestGapUs(agedFromUs, history.endUs()) > lifeUs
                    && !taken.contains(new Id(event.device(), event.id()))
                    && isMet(rule, List.of(event))) {
                long overUs = Math.max(heardUs + RuleWatch.HEARD_WITHIN_US, agedFromUs + lifeUs);
                matches.add(new Match(event, leadersFailed ? Spans.FOREVER_US : overUs, true));
            }
        }
        return matches;
    }

    private List<Match> ofReadings(Rule rule, Set<Source> sources, long lagUs) {
        List<Match> matches = new ArrayList<>();
        List<DeviceHistory> devices =
                sources.stream().map(Source::device).distinct().toList();
        boolean timed = !rule.dwell().isZero();
        if (devices.size() > MOST_DEVICES
                || (timed && leadersFailed)
                || ((timed || sources.size() > 1)
                        && devices.stream()
                                .anyMatch(device ->
                                        device.interrupted() || device.broken().touches(0, history.endUs())))) {
            return matches;
        }
        List<DeviceLine> lines = devices.stream()
                .flatMap(device -> device.lines().stream()
                        .filter(line -> line.event() == DeviceLine.Event.PUBLISH)
                        .filter(line -> sources.stream()
                                .anyMatch(source -> source.device.equals(device)
                                        && source.point.name().equals(DeviceHistory.point(line.tuple())))))
                .sorted(comparingLong(line -> devices.size() > 1 ? history.takenUs(line) : 0))
                .toList();
        Map<List<String>, DeviceLine> readings = new LinkedHashMap<>();
        long leastUs = timed ? Times.micros(rule.dwell()) + RuleWatch.HEARD_WITHIN_US : Long.MIN_VALUE;
        boolean wasUnmet = false;
        DeviceLine begin = null;
        for (int index = 0; index < lines.size(); index++) {
            DeviceLine line = lines.get(index);
            readings.put(List.of(line.device(), DeviceHistory.point(line.tuple())), line);
            List<DeviceLine> state = List.copyOf(readings.values());
            long knownUs = state.stream().mapToLong(this::loggedUs).max().orElseThrow();
            if (knownUs == Spans.FOREVER_US || (devices.size() > 1 && mayBeOvertaken(state, lines, index))) {
                // The shard may never have seen this state, which may have broken a timer.
                begin = timed ? null : begin;
                wasUnmet &= !timed;
            } else if (isMet(rule, state)) {
                begin = wasUnmet && line.atUs() >= 0 ? line : begin;
                wasUnmet = false;
            } else {
                if (begin != null
                        && history.takenUs(line) - history.takenUs(begin) >= leastUs
                        && knownUs + lagUs <= history.endUs()) {
                    matches.add(new Match(begin, knownUs + lagUs, false));
                }
                begin = null;
                wasUnmet = true;
            }
        }
        return matches;
    }

    /** Whether a later sample of one device can have been logged before one of these of another. */
    private boolean mayBeOvertaken(List<DeviceLine> state, List<DeviceLine> lines, int index) {
        for (DeviceLine reading : state) {
            long untilUs = loggedUs(reading) + history.slackUs();
            for (int later = index + 1; later < lines.size() && history.takenUs(lines.get(later)) <= untilUs; later++) {
                if (!lines.get(later).device().equals(reading.device())) {
                    return true;
                }
            }
        }
        return false;
    }

    private long loggedUs(DeviceLine publish) {
        return loggedUs.getOrDefault(new Id(publish.device(), publish.id()), Spans.FOREVER_US);
    }

    private @Nullable Source source(Line.Seek seek) {
        DeviceHistory device = history.device(seek.bag());
        Point point = device != null && seek.fields().get(0).condition().only() instanceof Value.Text name
                ? device.spec().point(name.text())
                : null;
        return device == null || point == null ? null : new Source(device, point);
    }

    private static boolean isMet(Rule rule, List<DeviceLine> published) {
        Bags bags = (bag, pattern) -> published.stream()
                .filter(line -> line.device().equals(bag))
                .map(line -> new Entry(line.id(), requireNonNull(line.tuple())))
                .filter(entry -> pattern.fits(entry.tuple()))
                .iterator();
        return Matcher.solve(rule.when(), Map.of(), bags) instanceof Matcher.Solution;
    }

    private static long buildings(List<Line> lines) {
        return lines.stream()
                .flatMap(line -> Stream.ofNullable(line.bag()))
                .filter(bag -> !bag.equals(Names.ALARMS) && !bag.equals(Names.CLOCK))
                .map(Names::building)
                .distinct()
                .count();
    }
}
