package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.record.DeviceLine;
import org.rouse.record.FaultLine;
import org.rouse.record.RecordLine;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.site.Point;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;
import org.rouse.verification.room.JudgedRoom;
import org.rouse.verification.room.Matches;
import org.rouse.verification.room.Moment;
import org.rouse.verification.room.RoomTimeline;
import org.rouse.verification.room.Stretch;
import org.rouse.verification.room.Truth;

/** Finds the matches of a rule that really were, that its shard was told of in the end, and that no commit served. */
final class UnservedMatches {
    /** How long a shard waits for a device beyond its wake period, before it records a match without it. */
    private static final long ANSWERS_WITHIN_US = 10 * Times.SECOND_US;

    /** A rule whose shard takes it for lasting is tried by then, however it is paced. */
    private static final long TRIED_WITHIN_US = 60 * Times.SECOND_US;

    /** How a match stands in what its shard was told. */
    enum Kind {
        ENDED,
        /** It ended while a sensor was blind, so its shard took it for lasting a while longer. */
        ENDED_UNSEEN,
        /** An event that nobody took. */
        EVENT,
        /** It still lasts, or a silent device hides its end. */
        OPEN
    }

    /**
     * A match with no commit.
     *
     * @param begin the line that began it
     * @param dueUs an attempt before this is not its own
     * @param triedByUs nor is one after this, unless it is {@code missed}
     * @param recordedByUs a run that lasted until then has its record
     */
    record Match(
            Kind kind,
            @Nullable RecordLine begin,
            long beginUs,
            long endUs,
            long dueUs,
            long triedByUs,
            long recordedByUs) {}

    private record Id(String device, long id) {}

    private final History history;
    private final JudgedRoom room;
    private final Set<Id> taken = new HashSet<>();
    private final Spans leaderless;

    UnservedMatches(History history) {
        this.history = history;
        room = new JudgedRoom(history);
        history.commits().stream()
                .flatMap(commit -> commit.ops().stream())
                .filter(op -> op.verb() == RecordedOp.Verb.GET)
                .forEach(op -> taken.add(new Id(op.bag(), op.id())));
        leaderless = history.outages().ofShards().union(history.outages().disturbing(FaultLine.Target.COORDINATOR));
    }

    /** In the order of their beginnings. */
    List<Match> of(Rule rule) {
        Matches matches = room.matchesOf(rule, Set.of());
        if (matches == null) {
            return List.of();
        }
        Point event = matches.eventPoint();
        return event == null ? ofStates(rule, matches) : ofEvents(rule, matches, event);
    }

    private List<Match> ofStates(Rule rule, Matches matches) {
        RoomTimeline witnessed = matches.witnessed(null);
        List<Stretch> due =
                witnessed.sure().stream().filter(sure -> lasted(rule, sure)).toList();
        List<Stretch> stretches = due.isEmpty() ? List.of() : matches.real(null).possible();
        int[] commits = Witness.commitsIn(stretches, history, rule);
        List<Match> unserved = new ArrayList<>();
        for (int index = 0; index < stretches.size(); index++) {
            Stretch real = stretches.get(index);
            long endUs = real.end() == null ? Spans.FOREVER_US : real.end().atUs();
            List<Stretch> seen =
                    Times.between(due, sure -> sure.begin().atUs(), real.begin().atUs(), endUs - 1);
            if (commits[index] == 0 && !seen.isEmpty() && !isCarriedOutOfService(rule, real, endUs)) {
                unserved.add(match(rule, real, seen.get(0), witnessed));
            }
        }
        return unserved;
    }

    /** Whether a sensor that the rule cannot do without began it while out of service, and stayed so to its end. That is no match. */
    private boolean isCarriedOutOfService(Rule rule, Stretch real, long endUs) {
        return real.begin().line() instanceof DeviceLine sample
                && !requireNonNull(history.device(sample.device())).spec().outOfService()
                && rule.when().stream().noneMatch(line -> line.is(Line.Verb.OR))
                && rule.when().stream()
                        .anyMatch(
                                line -> line.is(Line.Verb.RD) && sample.device().equals(line.bag()))
                && history.absences().outOfService(sample.device()).spans().stream()
                        .anyMatch(out ->
                                out.fromUs() <= real.begin().atUs() && out.toUs() >= Math.min(endUs, history.endUs()));
    }

    /** An edit of the rule starts its timer again. The record does not say when the site was first applied, only that it was by time 0. */
    private boolean lasted(Rule rule, Stretch sure) {
        long dwellUs = Times.micros(rule.dwell());
        long untilUs = Math.min(sure.earliestEndUs(), history.endUs());
        return dwellUs == 0
                || history.outages().on(rule, "edit").longestGapUs(Math.max(0, sure.latestBeginUs()), untilUs)
                        >= dwellUs + dwellUs / 50;
    }

    private Match match(Rule rule, Stretch real, Stretch seen, RoomTimeline witnessed) {
        long dwellUs = Times.micros(rule.dwell());
        long beginUs = seen.begin().atUs();
        long dueUs = dwellUs == 0
                ? real.begin().atUs() - history.slackUs()
                : real.earliestBeginUs() + dwellUs - dwellUs / 50;
        Moment end = witnessed.after(beginUs, Spans.FOREVER_US).stream()
                .filter(moment -> moment.truth() == Truth.FALSE)
                .findFirst()
                .orElse(null);
        if (end == null) {
            List<Moment> untilDue = witnessed.during(beginUs, beginUs + dwellUs);
            long knownUs = Math.max(
                    Math.max(0, beginUs), untilDue.get(untilDue.size() - 1).knownUs());
            long waitUs = TRIED_WITHIN_US + dwellUs + Times.micros(rule.rest()) + 3 * longestWakeUs(rule);
            Spans stopped = history.outages()
                    .preventing(history.devicesOf(rule.actions()))
                    .union(leaderless)
                    .union(history.outages().on(rule, "disable"));
            long byUs = stopped.firstGapUs(knownUs, waitUs) + waitUs;
            return new Match(Kind.OPEN, seen.begin().line(), beginUs, Spans.FOREVER_US, dueUs, Spans.FOREVER_US, byUs);
        }
        long knownUs = Math.max(end.atUs(), end.knownUs());
        long lagUs = lagUs(rule);
        long waitUs = lagUs + (bags(rule) > 1 ? longestWakeUs(rule) + ANSWERS_WITHIN_US + Times.SECOND_US : 0);
        return new Match(
                end.equals(seen.end()) || end.atUs() <= real.latestEndUs() + Times.SECOND_US
                        ? Kind.ENDED
                        : Kind.ENDED_UNSEEN,
                seen.begin().line(),
                beginUs,
                end.atUs(),
                dueUs,
                leaderless.firstGapUs(knownUs, lagUs) + lagUs,
                leaderless.firstGapUs(knownUs, waitUs) + waitUs);
    }

    private List<Match> ofEvents(Rule rule, Matches matches, Point point) {
        List<Match> unserved = new ArrayList<>();
        if (point.expiry() == null || !rule.dwell().isZero()) {
            return unserved;
        }
        DeviceHistory device = matches.eventDevice();
        long lifeUs = Times.micros(requireNonNull(point.expiry()));
        for (DeviceLine event : device.publishes(point.name())) {
            long heardUs = room.shownUs(event);
            if (event.atUs() < 0 || heardUs == Spans.FOREVER_US || taken.contains(new Id(event.device(), event.id()))) {
                continue;
            }
            long takenUs = history.takenUs(event);
            // After a power cut nobody knows an event's age.
            long expiresUs = (device.interrupted() ? heardUs : takenUs) + lifeUs;
            long waitUs = RuleWatch.HEARD_WITHIN_US + (bags(rule) > 1 ? longestWakeUs(rule) : 0);
            long byUs = Math.max(
                    leaderless.firstGapUs(Math.max(heardUs, expiresUs), waitUs) + waitUs,
                    history.outages().ofShards().firstGapUs(expiresUs - lifeUs, lifeUs + waitUs) + lifeUs + waitUs);
            List<Moment> life = matches.witnessed(event).during(takenUs - Times.SECOND_US, expiresUs + Times.SECOND_US);
            if (life.stream().allMatch(moment -> moment.truth() == Truth.TRUE)) {
                long knownUs = life.get(life.size() - 1).knownUs();
                byUs = Math.max(byUs, leaderless.firstGapUs(knownUs, waitUs) + waitUs);
                unserved.add(new Match(Kind.EVENT, event, takenUs, expiresUs, takenUs - history.slackUs(), byUs, byUs));
            }
        }
        return unserved;
    }

    /** How long after a change is logged the rule's shard has acted on it. Another building's hears of it later. */
    private long lagUs(Rule rule) {
        long buildings = rule.lines().stream()
                .map(Line::bag)
                .filter(bag -> bag != null && !bag.equals(Names.ALARMS) && !bag.equals(Names.CLOCK))
                .map(bag -> Names.building(requireNonNull(bag)))
                .distinct()
                .count();
        return history.slackUs() + (buildings > 1 ? RuleWatch.HEARD_WITHIN_US : Times.SECOND_US);
    }

    private static long bags(Rule rule) {
        return rule.when().stream()
                .filter(line -> line.bag() != null)
                .map(Line::bag)
                .distinct()
                .count();
    }

    private long longestWakeUs(Rule rule) {
        return history.devicesOf(rule.lines()).stream()
                .mapToLong(device -> Times.micros(device.spec().wakePeriod()))
                .max()
                .orElse(0);
    }
}
