package org.rouse.shard.firing;

import java.time.Instant;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.shard.firing.AmbiguousMatches.Takeover;
import org.rouse.shard.firing.LineHistory.Step;
import org.rouse.shard.firing.MatchTimeline.Match;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Mark;
import org.rouse.shard.state.Lists;

/**
 * Puts on record the matches that ended without a commit. A record is never taken back, so a match is {@code missed} only once it holds whatever
 * the unheard lines showed, and is surely false on both sides. Until then those lines are asked. If they do not answer, it may have been missed.
 */
final class MissRecorder {
    /** A sensor takes its first reading within this of its boot. Until then it shows the one from before. */
    private static final long FIRST_READING_US = 100_000;

    private final LeaderContext context;
    private final Trigger trigger;
    private final FailureLog failures;
    private final MatchHistory history;
    private final MatchTimeline timeline;
    private final AmbiguousMatches ambiguousMatches;
    private final WatermarkQueries inquiries;
    private final LateDates lateDates;
    final UnknownTimes unknownTimes;
    private final Rule rule;
    private final long dwellUs;

    private Stage stage = Stage.MAY_WAIT;

    private enum Stage {
        MAY_WAIT,
        STEPS_ARE_GOING,
        RULE_IS_GOING
    }

    MissRecorder(Trigger trigger, MatchHistory history, AmbiguousMatches ambiguousMatches, WatermarkQueries inquiries) {
        this.trigger = trigger;
        this.history = history;
        this.ambiguousMatches = ambiguousMatches;
        this.inquiries = inquiries;
        context = trigger.context;
        failures = trigger.firings.failures;
        rule = trigger.rule;
        dwellUs = trigger.dwellUs();
        timeline = history.timeline;
        unknownTimes = new UnknownTimes(trigger, timeline, inquiries);
        lateDates = new LateDates(trigger, history, match -> wasDue(match) || (dwellUs == 0 && stillWaits(match)));
    }

    /** Judges what can be judged. It gives the time from which the steps are still needed. */
    long judge() {
        long neededUs = Long.MAX_VALUE;
        for (Match match : timeline.matches()) {
            if (!match.isOpen() && restsOnAnUnreadSensor(match)) {
                history.settle(match.beginUs());
            } else if (!match.isOpen() && !history.isSettled(match) && wasDue(match) && !judge(match)) {
                neededUs = Math.min(neededUs, Math.min(match.beginUs() - 1, doubtedFromUs(match)));
            } else if (!history.isSettled(match) && match.isOpen()) {
                neededUs = Math.min(neededUs, doubtedFromUs(match));
            }
            tellOfRepeats(match);
        }
        for (LineHistory track :
                timeline.tracks.size() == 1 && dwellUs == 0 ? List.<LineHistory>of() : timeline.tracks) {
            Step gap = track.at(track.last().atUs() - 1);
            if (gap.isUnobserved() && track.isUnheardAt(track.last().atUs() + MatchTimeline.BLUR_US)) {
                neededUs = Math.min(neededUs, gap.atUs());
            }
        }
        for (LineHistory track : timeline.isOnOneBag ? List.<LineHistory>of() : timeline.tracks) {
            if (!unknownTimes.judgeLateStart(track, stage == Stage.MAY_WAIT)) {
                neededUs = Math.min(neededUs, track.last().atUs() - 1);
            }
        }
        for (Takeover takeover : ambiguousMatches.open()) {
            if (!judge(takeover)) {
                neededUs = Math.min(neededUs, takeover.atUs() - 1);
            }
        }
        return Math.min(neededUs, lateDates.judge());
    }

    /** From when the steps are needed that would put a verdict on this match in doubt. */
    private long doubtedFromUs(Match match) {
        if (!mayProlong(match).isEmpty()) {
            return LineHistory.EVER_US;
        }
        long fromUs = dwellUs > 0 && (timeline.beganBeforeItsRule(match) || timeline.isPutOff(match))
                ? match.beginUs()
                : Long.MAX_VALUE;
        for (LineHistory track : dwellUs == 0 || history.wasOwed(match) ? List.<LineHistory>of() : timeline.tracks) {
            Step gap = gapBefore(track, match);
            if (gap != null) {
                fromUs = Math.min(fromUs, gap.atUs());
            } else if (track.hasAny(step -> step.isUnobserved() && step.atUs() >= match.beginUs())) {
                fromUs = Math.min(fromUs, match.beginUs());
            }
        }
        return fromUs;
    }

    /** The alternatives by which it may be the very match that committed before an outage. */
    private List<String> mayProlong(Match match) {
        Mark last = history.lastCommit();
        return last == null || last.getFiredSteadyUs() >= LineHistory.EVER_US
                ? List.of()
                : ambiguousMatches.mayHaveBridged(last.getFiredSteadyUs(), match.beginUs());
    }

    /** The time in which a device had no power or waited to join again, if the reading with which it came back began this match. */
    private @Nullable Step gapBefore(LineHistory track, Match match) {
        Step joined = track.at(match.beginUs() - 1);
        Step gap = track.at(joined.atUs() - 1);
        return track.stepsAt(match.beginUs())
                        && gap.isUnobserved()
                        && (dwellUs == 0 || gap.watch() != LineHistory.Watch.UNREAD)
                        && match.beginUs() - joined.atUs() < FIRST_READING_US
                ? gap
                : null;
    }

    /** The bags whose readings are dated by their joins, and may have stood for long enough before to make this match due. */
    private List<String> joinedTooLate(Match match) {
        long dueFromUs = match.endUs() - (dwellUs > 0 ? dwellUs : MatchTimeline.BLUR_US);
        return bagsOf(track -> {
            Step gap = gapBefore(track, match);
            return gap != null
                    && dueFromUs >= Math.max(gap.atUs(), timeline.horizonUs())
                    && dueFromUs < match.beginUs()
                    && timeline.truth.times(dueFromUs, match.beginUs()).stream()
                            .allMatch(atUs -> timeline.truth.mayHold(
                                    atUs, other -> other.bag().equals(track.bag())));
        });
    }

    /** The steps are about to go, so nothing can be waited for. */
    void judgeAfterOutage() {
        stage = Stage.STEPS_ARE_GOING;
        judge();
    }

    /** The rule is about to go, and the log forgets its steps with it, so nothing can be waited for. */
    void judgeAtRetirement() {
        stage = Stage.RULE_IS_GOING;
        judge();
        Match current = timeline.current();
        Long crossedWallUs = current == null ? null : history.crossedWallUs(current);
        if (current != null && crossedWallUs != null && !history.isSettled(current) && !history.wasOwed(current)) {
            mayHaveRunOut(crossedWallUs, List.of(), true);
        } else if (current != null && isTimedAgain(current)) {
            String why = "its timer had started again, and the rule was changed before that ran out";
            failures.mayHaveMissed(rule, why, List.of(), !history.wasAttempted(current));
        }
    }

    /** Whether it has lasted its time and had no commit, and yet is not due. It then leaves no debt to the rule's next text. */
    private boolean isTimedAgain(Match current) {
        return dwellUs > 0
                && trigger.owed == null
                && !history.isSettled(current)
                && context.steadyUs() - timeline.timedFromUs(current) >= dwellUs;
    }

    private void mayHaveRunOut(long beganWallUs, List<String> blind, boolean needsRecord) {
        String why = "its timer was running when all coordinators went down, for a match that began at "
                + Instant.ofEpochSecond(beganWallUs / 1_000_000);
        failures.mayHaveMissed(rule, why, blind, needsRecord);
    }

    /** Call it for each new step. */
    void judgeUnknownTimes(long stepUs) {
        lateDates.judgeForgottenTimes(stepUs);
        unknownTimes.judge(stepUs);
    }

    private boolean wasDue(Match match) {
        if (history.crossedWallUs(match) != null || history.isInheritedDebt(match)) {
            return true;
        }
        if (dwellUs > 0) {
            return match.endUs() - timeline.timedFromUs(match) >= dwellUs
                    || isSqueezed(match)
                    || !joinedTooLate(match).isEmpty();
        }
        return !stillWaits(match)
                && (!isTooBrief(match) || !joinedTooLate(match).isEmpty());
    }

    /** Whether the errors of its times may be all that has made it a match. */
    private boolean isTooBrief(Match match) {
        return dwellUs == 0
                && !history.wasOwed(match)
                && match.endUs() - match.beginUs() < MatchTimeline.BLUR_US
                && timeline.isBlurred(match.beginUs(), match.endUs());
    }

    /** A {@code none} is not met by a sensor that has yet to give its first reading. */
    private boolean restsOnAnUnreadSensor(Match match) {
        return Lists.any(timeline.tracks, track -> track.isNoneOfAnUnreadSensorUntil(match.endUs()));
    }

    /** A device that comes back tells of its readings one by one, so the first stands beside another's old one for a moment. */
    private boolean liesBetweenFirstReadings(Match match) {
        return match.endUs() - match.beginUs() < FIRST_READING_US
                && Lists.any(
                        timeline.tracks,
                        track -> !track.stepsAt(match.beginUs())
                                && track.stepsAt(match.endUs())
                                && track.isBlindAt(match.beginUs()));
    }

    /** Whether only a guessed time or an edit has made it too short for its timer. */
    private boolean isSqueezed(Match match) {
        return dwellUs > 0
                && match.endUs() - timeline.timedFromUs(match) < dwellUs
                && (timeline.isPutOff(match) ? timeline.unsqueezedUs(match) : match.endUs() - timeline.beganUs(match))
                        >= dwellUs;
    }

    /** Whether its event may still be served: it is that of the match that stands, or has only given way to an older one. */
    private boolean stillWaits(Match match) {
        Match current = timeline.current();
        return !match.events().isEmpty()
                && ((current != null && current.events().equals(match.events()))
                        || (timeline.matchAt(match.endUs()) != null && trigger.inputs.showAll(match.events())));
    }

    /** False while it waits. */
    private boolean judge(Match match) {
        boolean needsRecord = !history.wasAttempted(match);
        boolean isToldAlready =
                !timeline.crowdedTimes.lateWithin(match.endUs(), match.endUs()).isEmpty();
        if (!isToldAlready && (needsRecord || failures.callsAPerson(rule))) {
            List<String> bridges = trigger.lateCommits.mayBridge();
            boolean isSure = bridges.isEmpty() && isSure(match);
            List<String> unheard = !bridges.isEmpty() || (isSure && surelyBegan(match))
                    ? bridges
                    : bagsOf(track -> track.isUnheardAt(match.endUs()));
            if (!unheard.isEmpty() && stage == Stage.MAY_WAIT && inquiries.awaitsVerdict(match.beginUs(), unheard)) {
                return false;
            }
            Long crossedWallUs = history.crossedWallUs(match);
            List<String> prolonging = mayProlong(match);
            List<String> joined = joinedTooLate(match);
            List<String> lateForTheEdit = bagsOf(track -> timeline.stepsBeforeItsRule(track, match.beginUs())
                    || timeline.stepsBeforeItsRule(track, match.endUs()));
            if (!isSure && !unheard.isEmpty()) {
                lacksAnswers("", unheard, needsRecord);
            } else if (!prolonging.isEmpty()) {
                String why =
                        "the match before it may or may not have ended while " + FailureLog.wentUnheard(prolonging);
                failures.mayHaveMissed(rule, why, prolonging, needsRecord);
            } else if (!isSure && !joined.isEmpty()) {
                String why =
                        "it may have begun while " + String.join(", ", joined) + " waited to join, or had no power";
                failures.mayHaveMissed(rule, why, joined, needsRecord);
            } else if (!isSure && crossedWallUs != null) {
                mayHaveRunOut(crossedWallUs, bagsOf(track -> track.isBlindAt(match.endUs() - 1)), needsRecord);
            } else if (!isSure && !lateForTheEdit.isEmpty()) {
                failures.mayHaveMissed(rule, "readings from before its edit came late", lateForTheEdit, needsRecord);
            } else if (!isSure && isSqueezed(match)) {
                List<String> guessed = bagsOf(track -> track.stepsAt(match.beginUs()));
                failures.mayHaveMissed(rule, "a power cut lost the age of a reading", guessed, needsRecord);
            } else if (!isSure) {
                List<String> unknown = bagsOf(track -> track.isBlindAt(match.beginUs() - 1)
                        || track.isBlindAt(match.endUs())
                        || track.mayFailEarlyAt(match.endUs() - 1)
                        || timeline.truth.times(match.beginUs(), match.endUs()).stream()
                                .anyMatch(atUs -> isUnknown(track, match, atUs)));
                failures.mayHaveMissed(
                        rule,
                        "nothing shows how " + String.join(", ", unknown) + " stood for some of its time",
                        unknown,
                        needsRecord);
            } else {
                String why =
                        trigger.inputs.showAll(match.events()) ? "its match ended" : "its event expired or was taken";
                failures.missed(rule, enderOf(match), trigger.stops.excuse(why), match.events(), needsRecord);
            }
        }
        history.settle(match.beginUs());
        return true;
    }

    private boolean isSure(Match match) {
        if (liesBetweenFirstReadings(match)
                || (isTooBrief(match) && !joinedTooLate(match).isEmpty())) {
            return false;
        }
        if (timeline.tracks.isEmpty() || (timeline.isOnOneBag && dwellUs == 0)) {
            return true;
        }
        return mayProlong(match).isEmpty()
                && isSurelyBounded(match, match.beginUs() - 1)
                && isSurelyBounded(match, match.endUs())
                && surelyLasted(match);
    }

    /** A settled match is named by its beginning. If a late step moved that, the rest would pass for another match. */
    private boolean surelyBegan(Match match) {
        return timeline.tracks.isEmpty()
                || timeline.isOnOneBag
                || timeline.truth.holds(match.beginUs(), track -> track.isUnheardAt(match.beginUs()));
    }

    /** Whether no late step or blind line can join the match to another at this time, which is just outside it. */
    private boolean isSurelyBounded(Match match, long atUs) {
        Predicate<LineHistory> isUnknown = track -> track.isUnheardAt(atUs) || track.isBlindAt(atUs);
        return atUs < timeline.horizonUs()
                || !match.events().isEmpty()
                || timeline.tracks.stream().noneMatch(isUnknown)
                || !timeline.truth.mayHold(atUs, isUnknown);
    }

    /** Only the steady clock proves a length. It misses an outage, but the date can jump, and would add the outage to a guessed end too. */
    private boolean surelyLasted(Match match) {
        boolean anyLengthWillDo = history.isInheritedDebt(match);
        NavigableSet<Long> times = timeline.truth.times(match.beginUs(), match.endUs());
        if (match.contains(timeline.startUs())) {
            // An edited rule has seen every line since then.
            times.add(timeline.startUs());
        }
        Long sinceUs = null;
        for (long atUs : times) {
            long untilUs = Objects.requireNonNullElse(times.higher(atUs), match.endUs());
            if (!timeline.truth.holds(
                    atUs,
                    track -> track.isUnheardAt(untilUs - 1)
                            || mayEndTooSoon(track, match, untilUs)
                            || isUnknown(track, match, atUs))) {
                sinceUs = null;
                continue;
            }
            sinceUs = sinceUs != null ? sinceUs : atUs == match.beginUs() ? timeline.beganUs(match) : atUs;
            if (dwellUs == 0
                    || anyLengthWillDo
                    || untilUs - Math.max(sinceUs, timeline.timedFromUs(match)) >= dwellUs) {
                return true;
            }
        }
        return false;
    }

    /** Whether a late date may hide that the line failed before this time, and before the match's timer ran out. */
    private boolean mayEndTooSoon(LineHistory track, Match match, long untilUs) {
        return track.mayFailEarlyAt(Math.min(untilUs - 1, timeline.timedFromUs(match) + dwellUs));
    }

    /** Whether no answer can tell any more what the line showed at this time of a match. */
    private boolean isUnknown(LineHistory track, Match match, long atUs) {
        Step step = track.at(atUs);

        long fromUs = Math.max(atUs, Math.min(timeline.beganUs(match), match.endUs() - 1));
        return step.isUnobserved()
                || track.isBlindAt(atUs)
                || track.mayFailEarlyAt(atUs)
                || (!timeline.isOnOneBag
                        && (step.isGuess()
                                || (track.isForgottenAt(fromUs)
                                        && !(timeline.isHead(match) && track.stepsAt(match.endUs())))));
    }

    /** In a match that is settled, a takeover may be a new one. While that lasts, a {@code safety} rule fires for it instead. False while it is open. */
    private boolean judge(Takeover takeover) {
        Match match = timeline.matchAt(takeover.atUs());
        if (match == null || !takeover.mayBeANewMatch()) {
            return true;
        }
        boolean isSettledBefore = history.settledWithin(match.beginUs(), takeover.atUs()) != null;
        boolean isSettledAfter = history.settledWithin(takeover.atUs(), takeover.untilUs()) != null;
        boolean wasUntried = takeover.before() == LineHistory.Watch.BLIND
                || history.crossedWallUs(match) != null
                || (trigger.hasResumedSince(takeover.atUs()) && takeover.hasASilentCarrier());
        if (!isSettledBefore && (stage != Stage.MAY_WAIT || (isSettledAfter && wasUntried))) {
            if (stage == Stage.MAY_WAIT && !takeover.carriers().isEmpty() && inquiries.awaitsCarrier(takeover, false)) {
                return false;
            }
            judgeWhatCameBefore(match, takeover);
        }
        if (isSettledAfter || !isSettledBefore) {
            return isSettledAfter || takeover.before() != LineHistory.Watch.BLIND;
        }
        if (stage == Stage.MAY_WAIT && inquiries.awaitsCarrier(takeover, false)) {
            return false;
        }
        if (takeover.lasts() && stage == Stage.MAY_WAIT && rule.priority() == Priority.SAFETY) {
            return history.commitIn(match) == null;
        }
        long lastedUs = Math.min(takeover.untilUs(), context.steadyUs()) - takeover.atUs();
        if (takeover.lasts() && history.commitIn(match) == null) {
            return true;
        }
        boolean mayBeUnread = takeover.before() == LineHistory.Watch.BLIND
                && takeover.joiner().at(takeover.untilUs() - 1).atUs() == takeover.atUs();
        if (lastedUs < Math.max(dwellUs, mayBeUnread ? FIRST_READING_US : 0)) {
            return !takeover.lasts();
        }
        doubt(takeover, "the match before it may have ended while ", true);
        history.settle(takeover.atUs());
        return true;
    }

    private void doubt(Takeover takeover, String doubt, boolean needsRecord) {
        if (takeover.before() == LineHistory.Watch.OBSERVED
                && takeover.awaited().equals(takeover.carriers())) {
            lacksAnswers(doubt, takeover.unheard(), needsRecord);
        } else {
            failures.mayHaveMissed(
                    rule, doubt + FailureLog.wentUnheard(takeover.unheard()), takeover.unheard(), needsRecord);
        }
    }

    /** An edit cuts the questions short, so it blames only the devices that are known to be out of touch. */
    private void lacksAnswers(String doubt, List<String> asked, boolean needsRecord) {
        List<String> silent = stage == Stage.RULE_IS_GOING
                ? asked.stream()
                        .filter(bag -> trigger.firings.watermarks.wasLostBy(bag, Long.MAX_VALUE))
                        .toList()
                : asked;
        String cause = silent.isEmpty()
                ? "its other lines had yet to be heard, and the rule was changed before they were"
                : FailureLog.wentUnheard(silent);
        failures.mayHaveMissed(rule, doubt + cause, silent, needsRecord);
    }

    /** What serves the match after a takeover may not be for the one that was due before it, and no late step can tell any more. */
    private void judgeWhatCameBefore(Match match, Takeover takeover) {
        long untilUs = takeover.before() == LineHistory.Watch.BLIND
                ? takeover.joiner().at(takeover.atUs() - 1).atUs()
                : takeover.atUs();
        // A match that this leader found standing is dated by that, which may be after its sensor was last heard.
        if (dwellUs == 0 || untilUs - timeline.beganUs(match) >= dwellUs || history.crossedWallUs(match) != null) {
            doubt(takeover, "its match may have ended and begun again while ", !history.wasAttempted(match));
            history.settle(match.beginUs());
        }
    }

    private void tellOfRepeats(Match match) {
        long firstUs = history.firsts().from(match.beginUs());
        long lastUs = history.firsts().before(match.endUs());
        if (firstUs >= lastUs) {
            return;
        }
        List<Takeover> doubts = ambiguousMatches.open().stream()
                .filter(doubt -> doubt.atUs() > firstUs && doubt.atUs() <= lastUs)
                .toList();
        doubts.forEach(inquiries::askAfterRepeat);
        if (doubts.isEmpty()) {
            failures.alarm("repeat", rule, "late readings show that this rule committed twice for one match");
            history.firsts().remove(firstUs, lastUs);
            history.touch();
        }
    }

    private String enderOf(Match match) {
        return timeline.tracks.stream()
                .filter(track -> track.stepsAt(match.endUs()))
                .map(LineHistory::bag)
                .findFirst()
                .orElse(trigger.changed);
    }

    private List<String> bagsOf(Predicate<LineHistory> lines) {
        return timeline.tracks.stream()
                .filter(lines)
                .map(LineHistory::bag)
                .distinct()
                .sorted()
                .toList();
    }
}
