package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.record.Attempt;
import org.rouse.record.FaultLine;
import org.rouse.rules.Aggregate;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.rules.matching.Alternatives;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;
import org.rouse.verification.room.JudgedRoom;
import org.rouse.verification.room.Matches;
import org.rouse.verification.room.RoomTimeline;
import org.rouse.verification.room.Stretch;
import org.rouse.verification.room.Truth;

/**
 * A shard says "may be a repeat" or "may have missed" only where somebody really was unheard, and names the right bags. It says
 * {@code repeat} outright only of a match that did commit twice.
 */
final class HonestDoubt {
    /** A record comes so long after its cause at most: the device is heard again, and the others are asked. */
    private static final long RECORDED_WITHIN_US = 45 * Times.SECOND_US;

    private static final long ANSWERS_WITHIN_US = 2 * Times.SECOND_US;

    /** The devices of a rule that has more, or is below {@code safety}, are asked in their windows. */
    private static final int MOST_WOKEN = 8;

    private final History history;
    private final Findings findings;
    private final JudgedRoom room;
    private final Spans nodeFaults;
    private final Silences silences;
    private final SkippedSpans skipped;

    private HonestDoubt(History history, Findings findings) {
        this.history = history;
        this.findings = findings;
        room = new JudgedRoom(history);
        skipped = new SkippedSpans(history);
        silences = new Silences(history, room);
        nodeFaults = history.outages().ofShards().union(history.outages().disturbing(FaultLine.Target.COORDINATOR));
    }

    static void check(History history, Findings findings) {
        HonestDoubt check = new HonestDoubt(history, findings);
        for (Attempt attempt : history.record().transactions()) {
            Rule rule = history.rule(attempt.rule());
            String flaw = rule == null || attempt.doubt().equals(Attempt.Doubt.NONE) ? null : check.flaw(rule, attempt);
            if (flaw != null) {
                findings.add(attempt.rule() + " " + flaw, attempt);
            }
        }
        new KnownAlarms(history).ofKind("repeat").keySet().forEach(alarm -> check.judgeAlarm(alarm.subject()));
    }

    private @Nullable String flaw(Rule rule, Attempt attempt) {
        Attempt.Doubt doubt = attempt.doubt();
        if (doubt.mayBeRepeat() != attempt.committed() || doubt.mayHaveMissed() != attempt.missed()) {
            return "states a doubt that does not go with its outcome";
        }
        Matches matches = room.matchesOf(rule, Set.of());
        long untilUs = attempt.decidedUs() + history.slackUs();
        long fromUs = attempt.committed() ? previousUs(rule, attempt) : causeUs(rule, matches, attempt);
        if (fromUs == Spans.FOREVER_US) {
            return "may be a repeat, and had never committed";
        }
        for (String bag : doubt.unheard()) {
            if (rule.when().stream().map(Line::bag).noneMatch(bag::equals)) {
                return "names " + bag + " as unheard, which its `when` does not read";
            }
            if (!wasUnheard(bag, fromUs, untilUs)
                    && !isStillAsked(rule, matches, attempt, bag)
                    && !hadYetToJoin(rule, matches, attempt, bag)) {
                return "names " + bag + " as unheard, and nothing kept it from being heard";
            }
        }
        if (matches == null) {
            return null;
        }
        boolean isCutShort = isCutShortByAnEdit(rule, matches, attempt);
        RoomTimeline hopeful = matches.realWithout(rule.when().stream()
                .map(Line::bag)
                .filter(Objects::nonNull)
                .filter(bag -> doubt.unheard().contains(bag) || (isCutShort && wasUnheard(bag, fromUs, untilUs)))
                .toList());
        if (doubt.unheard().isEmpty()
                && !isCutShort
                && !nodeFaults.touches(fromUs, untilUs)
                && hopeful.after(fromUs, untilUs).stream().noneMatch(moment -> moment.truth() == Truth.DOUBT)) {
            return "is in doubt, and names nobody who was unheard";
        }
        long dwellUs = Times.micros(rule.dwell());
        boolean possible = hopeful.possible().stream()
                .anyMatch(stretch -> (stretch.latestEndUs() >= 0 || wasJustEndedByACommit(stretch, attempt))
                        && Math.min(stretch.latestEndUs(), untilUs) - stretch.earliestBeginUs()
                                >= dwellUs - dwellUs / 50);
        return possible || nodeFaults.touches(fromUs, untilUs)
                ? null
                : "may have missed a match, and the bags that were heard rule one out";
    }

    /** Before time 0 most stretches are only the wait for a sensor's first reading. But rules already commit then, and can end a real match. */
    private static boolean wasJustEndedByACommit(Stretch stretch, Attempt attempt) {
        return stretch.latestEndUs() >= attempt.decidedUs() - RECORDED_WITHIN_US
                && Stream.concat(stretch.moments().stream(), Stream.ofNullable(stretch.end()))
                        .anyMatch(moment -> moment.line() instanceof Attempt);
    }

    /** Whether the match may have ended, or its timer begun, before the device's first join, until which nobody can hear it. */
    private boolean hadYetToJoin(Rule rule, @Nullable Matches matches, Attempt attempt, String bag) {
        DeviceHistory device = history.device(bag);
        if (!attempt.missed() || device == null || device.restores().isEmpty()) {
            return false;
        }
        long joinedUs = device.restores().get(0).atUs();
        if (matches == null) {
            long withinUs = rule.dwell().isZero() ? ANSWERS_WITHIN_US : RECORDED_WITHIN_US + Times.micros(rule.dwell());
            return joinedUs >= attempt.decidedUs() - withinUs;
        }
        List<String> unheard = attempt.doubt().unheard();
        return Stream.of(matches.realWithout(unheard), matches.unblurredWithout(unheard))
                .flatMap(timeline -> timeline.possible().stream())
                .anyMatch(stretch -> stretch.earliestEndUs() <= joinedUs && wasJustEndedByACommit(stretch, attempt));
    }

    /** Whether the rule was edited as this was recorded, while its lines may still have been asked about a change. */
    private boolean isCutShortByAnEdit(Rule rule, Matches matches, Attempt attempt) {
        long atUs = attempt.decidedUs();
        long askedUs = atUs - RECORDED_WITHIN_US;
        return attempt.missed()
                && history.outages().on(rule, "edit").touches(atUs - ANSWERS_WITHIN_US, atUs + history.slackUs())
                && matches.witnessed(null).possible().stream().anyMatch(stretch -> stretch.latestEndUs() >= askedUs);
    }

    /** When the commit before this one saw its match, or {@link Spans#FOREVER_US} if this is the first. */
    private long previousUs(Rule rule, Attempt attempt) {
        Commit previous = null;
        for (Commit commit : history.firings(rule)) {
            if (commit.attempt().equals(attempt)) {
                break;
            }
            previous = commit;
        }
        return previous == null
                ? Spans.FOREVER_US
                : Witness.of(history, rule, previous).votedUs();
    }

    /** The earliest time from which a silence can have led to this record. A stretch may be recorded only at its end, or when its last reading has come. */
    private static long causeUs(Rule rule, @Nullable Matches matches, Attempt attempt) {
        long recentUs = attempt.decidedUs() - RECORDED_WITHIN_US - Times.micros(rule.dwell());
        if (matches == null) {
            return -Spans.FOREVER_US;
        }
        return matches.witnessed(null).possible().stream()
                .filter(stretch -> stretch.latestEndUs() >= recentUs
                        || stretch.moments().stream()
                                .anyMatch(moment ->
                                        moment.knownUs() >= recentUs && moment.knownUs() <= attempt.decidedUs()))
                .mapToLong(Stretch::earliestBeginUs)
                .reduce(recentUs, Math::min);
    }

    /** Whether a fault, lost frames or lost samples really kept the bag from being heard in this time. */
    private boolean wasUnheard(String bag, long fromUs, long untilUs) {
        long sinceUs = fromUs - RuleWatch.HEARD_WITHIN_US;
        DeviceHistory device = history.device(bag);
        if (device == null) {
            return nodeFaults.touches(sinceUs, untilUs)
                    || Names.isBuiltIn(bag)
                    || sensorsOf(bag).anyMatch(sensor -> wasUnheard(sensor, fromUs, untilUs))
                    || history.scenario().settings().wire().loss() > 0;
        }
        return silences.touch(device, sinceUs, untilUs)
                || skipped.touch(bag, sinceUs, untilUs)
                || history.record().run().protocol().equals("textbook")
                || history.outages()
                        .preventing(List.of(device))
                        .union(history.outages().on(device, "mismatch"))
                        .union(history.outages().ofGateways(device))
                        .union(nodeFaults)
                        .touches(sinceUs, untilUs);
    }

    /** None, unless the bag is an aggregate's. */
    private Stream<String> sensorsOf(String bag) {
        return history.scenario().site().bags().stream()
                .flatMap(each -> each.name().equals(bag) && each.derivation() instanceof Aggregate aggregate
                        ? aggregate.devices().stream()
                        : Stream.empty());
    }

    /** A rule that matches again just after a break does not wait to hear whether another alternative filled it, as an unheard one may have. */
    private boolean isStillAsked(Rule rule, @Nullable Matches matches, Attempt attempt, String bag) {
        if (!attempt.committed() || !Alternatives.occurIn(rule.when())) {
            return false;
        }
        DeviceHistory device = history.device(bag);
        boolean inWindow = device != null
                && (rule.priority() != Priority.SAFETY
                        || history.devicesOf(rule.when()).size() > MOST_WOKEN);
        long askingUs = ANSWERS_WITHIN_US
                + (inWindow ? Times.micros(requireNonNull(device).spec().wakePeriod()) : 0);
        return matches == null
                || Stream.of(
                                matches.witnessed(null),
                                matches.toldBy(
                                        attempt.decidedUs(), attempt.doubt().unheard()))
                        .flatMap(timeline -> timeline.after(previousUs(rule, attempt), attempt.decidedUs()).stream())
                        .anyMatch(moment -> moment.truth() != Truth.TRUE
                                && Math.max(moment.atUs(), moment.knownUs()) + askingUs
                                        >= attempt.decidedUs() - Times.micros(rule.dwell()));
    }

    private void judgeAlarm(String name) {
        Rule rule = history.rule(name);
        Matches matches = rule == null ? null : room.matchesOf(rule, Set.of());
        if (rule == null || matches == null) {
            return;
        }
        RoomTimeline real = matches.real(null);
        List<Commit> commits = history.firings(rule);
        for (int next = 1; next < commits.size(); next++) {
            long fromUs = commits.get(next - 1).decidedUs();
            long untilUs = Witness.of(history, rule, commits.get(next)).votedUs();
            if (real.after(fromUs, untilUs).stream().noneMatch(moment -> moment.truth() == Truth.FALSE)) {
                return;
            }
        }
        findings.add(
                name + " has a `repeat` alarm, and each of its commits had a match of its own",
                commits.stream().map(Commit::attempt).toList());
    }
}
