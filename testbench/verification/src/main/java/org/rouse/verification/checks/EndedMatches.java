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
import org.rouse.rules.matching.Alternatives;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Matcher;
import org.rouse.site.Point;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Value;
import org.rouse.verification.history.BagHistory;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;

/**
 * Finds, from the readings that were logged and what commits changed, the matches of a rule that surely reached its shard and ended
 * there. It knows a {@code when} made of sensors, store bags and at most one event.
 */
final class EndedMatches {
    private static final int MOST_DEVICES = 8;
    /** Many rules may share a busy store bag, and each would go through all of its past. */
    private static final int MOST_STORED_TUPLES = 500;

    /** In one building, the time in which a rule surely hears of what is logged. */
    private static final long SAME_LOG_US = Times.SECOND_US;

    /** Samples are dated well enough to show a state that lasted so long. */
    private static final long PLAIN_US = 3 * Times.SECOND_US;

    private static final long LOOKS_BACK_WITHIN_US = 30 * Times.SECOND_US;
    private static final int MOST_LOOKED_BACK = 64;

    /**
     * @param begin the line that began it
     * @param beginUs when it began, at the earliest. A sample that a lock holds back reaches the shard before it is published
     * @param overUs when the shard knew that it was over, at the latest
     * @param event whether it is an event that nobody took
     */
    record Match(RecordLine begin, long beginUs, long overUs, boolean event) {}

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
        Set<BagHistory> storeBags = new LinkedHashSet<>();
        for (Line line : rule.when()) {
            if (line instanceof Line.Seek seek) {
                Source source = source(seek);
                BagHistory storeBag = storeBag(seek.bag());
                if (source != null) {
                    sources.add(source);
                } else if (storeBag != null) {
                    storeBags.add(storeBag);
                } else {
                    return List.of();
                }
            }
        }
        boolean local = buildings(rule.lines()) == 1;
        // Another building's shard hears of a sample a little after its own.
        long lagUs = history.slackUs() + (local ? 0 : RuleWatch.HEARD_WITHIN_US);
        List<Source> events = sources.stream()
                .filter(source -> source.point.role() != Point.Role.SENSOR)
                .toList();
        events.forEach(sources::remove);
        if (!local && history.hadFaults()) {
            return List.of();
        }
        if (events.isEmpty() && storeBags.isEmpty() && buildings(rule.when()) == 1) {
            return ofReadings(rule, sources, lagUs);
        }
        WhenTimeline timeline = timeline(sources, storeBags, lagUs + SAME_LOG_US);
        if (timeline == null || (!rule.dwell().isZero() && !events.isEmpty())) {
            return List.of();
        }
        if (events.isEmpty()) {
            return ofTimeline(rule, timeline, lagUs + SAME_LOG_US);
        }
        List<Line> onEvents = rule.when().stream()
                .filter(line -> line instanceof Line.Seek seek && events.contains(source(seek)))
                .toList();
        boolean takesOneEvent = onEvents.size() == 1 && onEvents.get(0).is(Line.Verb.GET);
        return takesOneEvent ? ofEvents(rule, events.get(0), timeline) : List.of();
    }

    /** Null if the record leaves doubt about what the shard had. A new leader may report a change late. */
    private @Nullable WhenTimeline timeline(Set<Source> sensors, Set<BagHistory> storeBags, long marginUs) {
        if (leadersFailed && sensors.size() + storeBags.size() > 0) {
            return null;
        }
        WhenTimeline timeline = new WhenTimeline(marginUs);
        storeBags.forEach(timeline::addStoreBag);
        for (Source sensor : sensors) {
            if (isInDoubt(sensor.device)
                    || !timeline.addSensor(history, sensor.device, sensor.point.name(), this::loggedUs)) {
                return null;
            }
        }
        return timeline;
    }

    private List<Match> ofTimeline(Rule rule, WhenTimeline timeline, long lagUs) {
        List<Match> matches = new ArrayList<>();
        WhenTimeline.Step unmet = null;
        WhenTimeline.Step met = null;
        for (WhenTimeline.Step step : timeline.settledSteps()) {
            if (isMet(rule, timeline.at(step.atUs()))) {
                met = met == null && step.atUs() >= 0 ? step : met;
                continue;
            }
            if (unmet != null
                    && met != null
                    && step.atUs() + lagUs <= history.endUs()
                    && !timeline.cameLate(step)
                    && wasTimed(rule, timeline, met, step, lagUs)) {
                long beginUs = timeline.within(unmet.atUs() + 1, met.atUs()).stream()
                        .mapToLong(WhenTimeline.Step::earliestUs)
                        .min()
                        .orElseThrow();
                matches.add(new Match(met.line(), beginUs, step.atUs() + lagUs, false));
            }
            unmet = step;
            met = null;
        }
        return matches;
    }

    /** Whether the rule has no timer, or surely saw its lines hold for that long between these steps. */
    private boolean wasTimed(
            Rule rule, WhenTimeline timeline, WhenTimeline.Step met, WhenTimeline.Step end, long lagUs) {
        return rule.dwell().isZero()
                || (!Alternatives.occurIn(rule.when())
                        && lasted(rule, met.atUs() + lagUs, end.atUs(), true)
                        && timeline.settledSteps().containsAll(timeline.within(met.atUs(), end.atUs())));
    }

    private List<Match> ofEvents(Rule rule, Source source, WhenTimeline others) {
        List<Match> matches = new ArrayList<>();
        if (source.point.role() != Point.Role.EVENT || source.point.expiry() == null) {
            return matches;
        }
        long lifeUs = Times.micros(source.point.expiry()) + RuleWatch.HEARD_WITHIN_US;
        for (DeviceLine event : source.publishes()) {
            long heardUs = loggedUs(event);
            // After a power cut nobody knows an event's age.
            long agedFromUs = source.device.interrupted() ? heardUs : history.takenUs(event);
            long overUs = Math.max(heardUs + RuleWatch.HEARD_WITHIN_US, agedFromUs + lifeUs);
            if (event.atUs() >= 0
                    && heardUs + RuleWatch.HEARD_WITHIN_US < history.endUs()
                    && history.outages().ofShards().longestGapUs(agedFromUs, history.endUs()) > lifeUs
                    && !taken.contains(new Id(event.device(), event.id()))
                    && others.isSteady(heardUs, overUs)
                    && isMet(rule, both(holding(List.of(event)), others.at(heardUs)))) {
                matches.add(new Match(event, history.takenUs(event), leadersFailed ? Spans.FOREVER_US : overUs, true));
            }
        }
        return matches;
    }

    /** It goes by when the readings were taken. The shard has to work that out too, if they reach it in another order. */
    private List<Match> ofReadings(Rule rule, Set<Source> sources, long lagUs) {
        List<Match> matches = new ArrayList<>();
        List<DeviceHistory> devices =
                sources.stream().map(Source::device).distinct().toList();
        boolean timed = !rule.dwell().isZero();
        if (devices.size() > MOST_DEVICES
                || ((timed || devices.size() > 1) && devices.stream().anyMatch(this::isInDoubt))
                || (sources.size() > 1 && devices.stream().anyMatch(EndedMatches::wasBroken))) {
            return matches;
        }
        List<DeviceLine> lines = devices.stream()
                .flatMap(device -> LoggedReadings.of(
                        device,
                        sources.stream()
                                .filter(source -> source.device.equals(device))
                                .map(source -> source.point.name())
                                .toList())
                        .stream())
                .sorted(comparingLong(line -> devices.size() > 1 ? history.takenUs(line) : 0))
                .toList();
        Map<List<String>, DeviceLine> readings = new LinkedHashMap<>();
        boolean wasUnmet = false;
        boolean wasShown = false;
        long overUs = Long.MIN_VALUE;
        DeviceLine begin = null;
        for (int index = 0; index < lines.size(); index++) {
            DeviceLine line = lines.get(index);
            readings.put(List.of(line.device(), DeviceHistory.point(line.tuple())), line);
            List<DeviceLine> state = List.copyOf(readings.values());
            long knownUs = state.stream().mapToLong(this::loggedUs).max().orElseThrow();
            boolean overtaken = devices.size() > 1 && mayBeOvertaken(state, lines, index);
            if (knownUs == Spans.FOREVER_US || (overtaken && !canLookBack(rule, lines, index, knownUs))) {
                // The shard may never have seen this state, which may have broken a timer.
                begin = timed ? null : begin;
                wasUnmet &= !timed;
                continue;
            }
            overUs = Math.max(overUs, knownUs + lagUs + (overtaken ? LOOKS_BACK_WITHIN_US : 0));
            if (isMet(rule, holding(state))) {
                wasShown = !overtaken || (wasShown && !wasUnmet);
                begin = wasUnmet && line.atUs() >= 0 ? line : begin;
                wasUnmet = false;
            } else {
                if (begin != null
                        && lasted(rule, history.takenUs(begin), history.takenUs(line), wasShown)
                        && overUs <= history.endUs()) {
                    matches.add(new Match(begin, history.takenUs(begin), overUs, false));
                }
                begin = null;
                wasUnmet = true;
            }
        }
        return matches;
    }

    /** A timer stands still while the shard is away. */
    private boolean lasted(Rule rule, long fromUs, long untilUs, boolean wasShown) {
        if (rule.dwell().isZero()) {
            return wasShown || untilUs - fromUs >= PLAIN_US;
        }
        return history.outages().ofShards().longestGapUs(fromUs, untilUs)
                >= Times.micros(rule.dwell()) + RuleWatch.HEARD_WITHIN_US;
    }

    /** Whether the shard must work out a state that its bags may never have shown: it lasted, and one leader heard all of it. */
    private boolean canLookBack(Rule rule, List<DeviceLine> lines, int index, long knownUs) {
        long takenUs = history.takenUs(lines.get(index));
        long lastedUs = (index + 1 < lines.size() ? history.takenUs(lines.get(index + 1)) : history.endUs()) - takenUs;
        return !Alternatives.occurIn(rule.when())
                && lastedUs >= PLAIN_US + Math.max(0, knownUs - takenUs) / 25
                && lines.size() <= MOST_LOOKED_BACK
                && !leadersFailed;
    }

    private static boolean wasBroken(DeviceHistory device) {
        return device.broken().touches(0, Spans.FOREVER_US);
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

    private @Nullable BagHistory storeBag(String name) {
        BagHistory bag =
                name.equals(Names.CLOCK) || name.equals(Names.health(Names.building(name))) ? null : history.bag(name);
        return bag != null && bag.device() == null && bag.lives().size() <= MOST_STORED_TUPLES ? bag : null;
    }

    private boolean isInDoubt(DeviceHistory device) {
        return device.interrupted() || device.broken().touches(0, history.endUs());
    }

    private static Bags both(Bags event, Bags others) {
        return (bag, pattern) -> (event.find(bag, pattern).hasNext() ? event : others).find(bag, pattern);
    }

    private static Bags holding(List<DeviceLine> published) {
        return (bag, pattern) -> published.stream()
                .filter(line -> line.device().equals(bag))
                .map(line -> new Entry(line.id(), requireNonNull(line.tuple())))
                .filter(entry -> pattern.fits(entry.tuple()))
                .iterator();
    }

    private static boolean isMet(Rule rule, Bags bags) {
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
