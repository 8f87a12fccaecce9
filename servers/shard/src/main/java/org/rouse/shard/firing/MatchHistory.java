package org.rouse.shard.firing;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.TxnId;
import org.rouse.rules.Rule;
import org.rouse.rules.matching.Alternatives;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.firing.MatchTimeline.Match;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Mark;
import org.rouse.shard.proto.RulePast;
import org.rouse.shard.state.Lists;

/**
 * A rule's {@link MatchTimeline}, and all that the rule remembers beside it: its last commit, and which matches are settled. It names a match
 * by a time within it, since a late step can move either end.
 *
 * <p>For a rule on several bags it is logged in the same entry as the changes that it follows. A rule on one needs only its {@link Mark}, except while it has an unwatched or skipped time, a late date or an edit to account for.
 */
final class MatchHistory {
    private static final int FIRST_VERSION_WITH_DOUBTS = 7;

    final MatchTimeline timeline;

    private final LeaderContext context;
    private final long id;

    private final boolean hasAlternatives;
    private final boolean isTimed;

    /** The matches that have committed or are on record as missed, and so need no verdict. */
    private final SortedTimes settled = new SortedTimes();

    /** For a rule with alternatives: the commits that were each taken for the first of a match. */
    private final SortedTimes firsts = new SortedTimes();

    /** The matches that this leader has seen due, and those for which it has an aborted attempt on record. */
    private final SortedTimes owed = new SortedTimes();

    private final SortedTimes attempted = new SortedTimes();

    /** It is not fired if the values that it committed with have changed since. */
    private @Nullable Mark lastCommit;

    /** By the date, when the match at the horizon began, if its timer ran through a time that no coordinator counted. */
    private @Nullable Long crossedWallUs;

    /** When the match began that the rule's earlier text owed a firing. It needs a record, however short it turns out. */
    private @Nullable Long debtBeganUs;

    /** What makes the next firing a possible repeat, and no step shows. */
    private RulePast doubts = RulePast.getDefaultInstance();

    private boolean isSpent;
    private boolean hasNews;
    private boolean isInTheLog;
    private boolean logsWhole;

    MatchHistory(
            LeaderContext context,
            Watermarks watermarks,
            long id,
            Rule rule,
            RulePast past,
            MatchTimeline.Sight sight,
            long startUs) {
        this.context = context;
        this.id = id;

        timeline = new MatchTimeline(context, watermarks, rule, past, sight, startUs);
        isInTheLog = context.state().rule(id).hasAPast();
        hasAlternatives = Alternatives.occurIn(rule.when());
        isTimed = !rule.dwell().isZero();
        hasNews = past.getLinesCount() == 0;
        past.getRecordedSteadyUsList().forEach(settled::add);
        past.getFirstsSteadyUsList().forEach(firsts::add);
        lastCommit = past.hasEnded() ? past.getEnded() : null;
        timeline.observe(sight, false);
        inherit(past, context.state().rule(id).mark());
    }

    /** The mark was logged with the steps, so it speaks of the match that stands. */
    private void inherit(RulePast past, @Nullable Mark mark) {
        // Release 0.3.0 numbered its steps, and did not list the matches that it had dealt with as they came.
        boolean isOlder = past.getLinesList().stream()
                .flatMap(line -> line.getStepsList().stream())
                .anyMatch(step -> step.getTurn() > 0);
        logsWhole = isOlder || past.getLinesCount() == 0;
        for (Match match : isOlder ? timeline.matches() : List.<Match>of()) {
            if (!match.isOpen()) {
                settle(match.beginUs());
            }
        }
        Match current = timeline.current();
        if (past.hasHeadBeganWallUs()) {
            crossedWallUs = past.getHeadBeganWallUs();
        } else if (mark != null
                && mark.getCrossedOutage()
                && !mark.getFired()
                && current != null
                && timeline.isHead(current)) {
            crossedWallUs = mark.getBeganWallUs();
        }
        if (past.hasHeadBeganSteadyUs()) {
            timeline.headBeganAt(past.getHeadBeganSteadyUs());
        } else if (mark != null && current != null && timeline.isHead(current)) {
            long beganUs = mark.getBeganSteadyUs() != 0 ? mark.getBeganSteadyUs() : mark.getSinceSteadyUs();
            timeline.headBeganAt(beganUs);
            timeline.wasTimedFrom(beganUs);
        }
        if (past.hasDebtBeganSteadyUs()) {
            debtBeganUs = past.getDebtBeganSteadyUs();
        } else if (mark != null && mark.getWasDue()) {
            inheritDebt();
        }
        if (mark != null
                && mark.getFired()
                && !mark.getEndedInPause()
                && current != null
                && (isOlder || commitIn(current) == null)) {
            // One bag's changes come in their true order, so all that are still to come follow the commit's reading.
            boolean goesByOrder = timeline.isOnOneBag && past.getLinesCount() == 0;
            boolean isDated = !goesByOrder && mark.getFiredSteadyUs() != 0 && current.contains(mark.getFiredSteadyUs());
            long atUs = isDated ? mark.getFiredSteadyUs() : timeline.newestStepUs(current, track -> true);
            served(mark.toBuilder().setFiredSteadyUs(atUs).build());
        }
    }

    /** Gives the time of the oldest new step, or null if there is none. */
    @Nullable
    Long observe(MatchTimeline.Sight sight) {
        Long fromUs = timeline.observe(sight, isSpent);
        isSpent = false;
        hasNews |= fromUs != null;
        return fromUs;
    }

    @Nullable
    Long crossedWallUs(Match match) {
        return timeline.isHead(match) ? crossedWallUs : null;
    }

    @Nullable
    Mark lastCommit() {
        return lastCommit;
    }

    @Nullable
    Mark commitIn(Match match) {
        return lastCommit != null && match.contains(lastCommit.getFiredSteadyUs()) ? lastCommit : null;
    }

    /** The match at the mark's time has had its firing. */
    void served(Mark mark) {
        lastCommit = mark;
        hasNews = true;
        settle(mark.getFiredSteadyUs());
    }

    /** A match from before an outage committed, and some alternative had yet to confirm its end. It precedes every step. */
    void followsUnconfirmed(Mark commit) {
        lastCommit =
                commit.toBuilder().setFiredSteadyUs(LineHistory.EVER_US - 1).build();
    }

    /** Some of the match may have been forgotten while the firing was under way. */
    void committed(Mark mark, boolean isFirst) {
        long atUs = Math.max(mark.getFiredSteadyUs(), timeline.horizonUs());
        if (isFirst && hasAlternatives) {
            firsts.add(atUs);
        }
        served(mark.toBuilder().setFiredSteadyUs(atUs).build());
    }

    /** The values that the last commit used have changed, so its match is due again. */
    void outdate() {
        if (lastCommit != null && lastCommit.getFired()) {
            lastCommit = lastCommit.toBuilder().setFired(false).build();
            hasNews = true;
        }
    }

    /** A firing has committed and taken these events, or a tuple that is none. That ends its match, whatever else may fit. */
    void spent(List<Effect.Take> events) {
        Match current = timeline.current();
        if (current != null && events.containsAll(current.events())) {
            settle(timeline.newestStepUs(current, track -> true));
            isSpent = true;
        }
    }

    /** Somebody else has taken the match's tuple, which ends it too. */
    void cut() {
        isSpent = true;
    }

    void settle(long atUs) {
        hasNews |= settled.add(atUs);
    }

    /** An event is one match, however often the other lines came and went while it waited. */
    boolean isSettled(Match match) {
        return isIn(settled, match)
                || (!match.events().isEmpty()
                        && Lists.any(
                                timeline.matches(),
                                other -> other.events().equals(match.events()) && isIn(settled, other)));
    }

    /** The first time between these two that names a settled match, or null. */
    @Nullable
    Long settledWithin(long fromUs, long untilUs) {
        long atUs = settled.from(fromUs);
        return atUs < untilUs ? Long.valueOf(atUs) : null;
    }

    void inheritDebt() {
        Match current = timeline.current();
        debtBeganUs = current == null ? null : Long.valueOf(timeline.beganUs(current));
    }

    boolean isInheritedDebt(Match match) {
        return debtBeganUs != null && timeline.beganUs(match) == debtBeganUs;
    }

    void noteOwed(Match match) {
        owed.add(match.beginUs());
    }

    boolean wasOwed(Match match) {
        return isIn(owed, match);
    }

    void noteAttempt(long atUs) {
        attempted.add(Math.max(atUs, timeline.horizonUs()));
    }

    boolean wasAttempted(Match match) {
        return isIn(attempted, match);
    }

    /** The times of the commits that were each taken for the first of a match. Whatever is removed is forgotten. */
    SortedTimes firsts() {
        return firsts;
    }

    /** Takes up the doubt that an earlier leader had about the match that stands. */
    void inheritDoubt(RulePast past) {
        Match current = timeline.current();
        if (current != null && past.getUnorderedCount() > 0) {
            timeline.crowdedTimes.add(past.getUnordered(0), current.beginUs(), current.beginUs());
        }
        doubts = RulePast.newBuilder()
                .addAllBridges(past.getBridgesList())
                .addAllUnordered(past.getUnorderedList())
                .build();
    }

    /** Has the log keep these shares, and the doubt of an unserved match, for as long as they last. */
    void keepDoubts(List<TxnId> bridges) {
        Match current = timeline.current();
        List<String> unordered =
                current == null ? List.of() : timeline.crowdedTimes.lateWithin(current.beginUs(), current.beginUs());
        if (current != null && !unordered.isEmpty() && isSettled(current)) {
            unordered = List.of();
        }
        if (context.clusterVersion() >= FIRST_VERSION_WITH_DOUBTS
                && (!bridges.equals(doubts.getBridgesList()) || !unordered.equals(doubts.getUnorderedList()))) {
            doubts = RulePast.newBuilder()
                    .addAllBridges(bridges)
                    .addAllUnordered(unordered)
                    .build();
            hasNews = true;
        }
    }

    /** Something has changed that the next leader should know, though no step has. */
    void touch() {
        hasNews = true;
    }

    /** Logs how far the lines have been heard, which otherwise waits for their next step. */
    void logWatermarks() {
        if (!hasNews && needsTheLog()) {
            log();
        }
    }

    /** Ends a review. Nothing after {@code neededUs} is forgotten. The commits before a forgotten doubt go with it, or a later one would pass for a repeat. */
    void close(long neededUs, List<AmbiguousMatches.Takeover> takeovers) {
        if (!hasNews && !timeline.tracks.isEmpty()) {
            return;
        }
        long beforeUs = timeline.horizonUs();
        long headBeginUs = timeline.forgetOld(neededUs);
        long horizonUs = timeline.horizonUs();
        if (horizonUs != beforeUs) {
            for (AmbiguousMatches.Takeover doubt : takeovers) {
                if (doubt.atUs() <= horizonUs) {
                    firsts.remove(Long.MIN_VALUE, doubt.atUs());
                }
            }
            moveUp(horizonUs, headBeginUs);
            crossedWallUs = headBeginUs <= beforeUs ? crossedWallUs : null;
        }
        if (needsTheLog()) {
            log();
        } else if (hasDoubts() ? hasNews : isInTheLog) {
            isInTheLog = hasDoubts();
            logsWhole = true;
            context.log()
                    .recordLazily(
                            Fact.newBuilder().setLookedBack(doubts.toBuilder().setRule(id)));
        }
        hasNews = false;
    }

    private boolean hasDoubts() {
        return doubts.getBridgesCount() + doubts.getUnorderedCount() > 0;
    }

    private boolean needsTheLog() {
        if (!timeline.isOnOneBag) {
            return !timeline.tracks.isEmpty();
        }
        return (isTimed && timeline.awaitedStartUs().isPresent())
                || Lists.any(timeline.tracks, track -> track.hasAny(this::isBeyondAMark));
    }

    private boolean isBeyondAMark(LineHistory.Step step) {
        return step.watch() == LineHistory.Watch.BLIND
                || step.isSkipped()
                || step.mayBeLate()
                || (isTimed && (step.watch() == LineHistory.Watch.UNFOLLOWED || step.isPutOff()));
    }

    /** The times that name the match at the new horizon go on naming it. Those of earlier matches go. */
    private void moveUp(long horizonUs, long headBeginUs) {
        for (SortedTimes times : new SortedTimes[] {settled, firsts, owed, attempted}) {
            long lastUs = times.before(horizonUs);
            if (lastUs != Long.MIN_VALUE) {
                times.remove(Long.MIN_VALUE, horizonUs);
                if (lastUs >= headBeginUs) {
                    times.add(horizonUs);
                }
            }
        }
        if (lastCommit != null && lastCommit.getFiredSteadyUs() < horizonUs) {
            lastCommit = lastCommit.getFiredSteadyUs() < headBeginUs
                    ? null
                    : lastCommit.toBuilder().setFiredSteadyUs(horizonUs).build();
        }
    }

    private void log() {
        RulePast.Builder news = doubts.toBuilder().setRule(id);
        settled.forEach(news::addRecordedSteadyUs);
        timeline.tracks.forEach(track -> news.addLines(
                track.takeNews(logsWhole || !isInTheLog, hasAlternatives, atUs -> timeline.matchAt(atUs) != null)));
        logsWhole = false;
        isInTheLog = true;
        if (lastCommit != null) {
            news.setEnded(lastCommit);
        }
        Match head = timeline.matchAt(timeline.horizonUs());
        timeline.cuts().forEach(news::addCutsSteadyUs);
        firsts.forEach(news::addFirstsSteadyUs);
        if (head != null) {
            news.setHeadBeganSteadyUs(timeline.beganUs(head));
        }
        if (crossedWallUs != null) {
            news.setHeadBeganWallUs(crossedWallUs);
        }
        if (head != null && isInheritedDebt(head)) {
            news.setDebtBeganSteadyUs(timeline.beganUs(head));
        }
        timeline.awaitedStartUs().ifPresent(news::setStartedSteadyUs);
        context.log().recordLazily(Fact.newBuilder().setLookedBack(news));
    }

    private static boolean isIn(SortedTimes times, Match match) {
        return times.from(match.beginUs()) < match.endUs();
    }
}
