package org.rouse.shard.home;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Limits;
import org.rouse.shard.participant.WideRounds;
import org.rouse.shard.proto.Progress;

/**
 * What one transaction does so as not to wake devices for a round that then fails at a late step. It starts hasty, since a
 * counter that is bound early is held while the radio works.
 */
final class RetryPolicy {
    private static final long LEAST_TIME_FOR_A_ROUND_US = 1_000_000;

    private static final long SLOW_SEARCH_US = 1_000_000;

    private final LateFailures lateFailures;
    private final TransactionSpec work;
    private boolean rehearsesAll;

    /**
     * A late line has failed that cannot be rehearsed, or whose tuple went to a transaction that came after its rehearsal.
     * Left late, it would have each try wake the devices in vain.
     */
    private boolean bindsAllEarly;

    private boolean probes;
    private @Nullable Progress lastStop;
    private @Nullable Progress waitedFor;
    private boolean batchesChoices;

    /** How often a round that had failed would have gone otherwise by the time of the one that rested on it. */
    private int differences;

    private SearchLockRequests searchLocks = SearchLockRequests.NONE;

    /** A search has had to start again though its bags were still. Writers are not kept waiting for another. */
    private boolean stilledInVain;

    RetryPolicy(LateFailures lateFailures, TransactionSpec work) {
        this.lateFailures = lateFailures;
        this.work = work;
    }

    /** Whether every late line is rehearsed before any device is woken, as it is once one of them has failed. */
    boolean rehearsesAll() {
        return rehearsesAll;
    }

    boolean bindsAllEarly() {
        return bindsAllEarly
                || differences > 0
                || !searchLocks.bags().isEmpty()
                || (probes && lateFailures.hasAny(work));
    }

    /** Whether the transaction has met an open breaker, so that each round begins with a probe. A late line is probed by binding it early. */
    boolean probes() {
        return probes;
    }

    /** Whether rounds use {@link ChoiceBatches}. They cost a short search more than they save it. */
    boolean batchesChoices() {
        return batchesChoices;
    }

    /** The search has had many rounds, and the transaction has so much time left. */
    void searchIsLong(long leftUs) {
        long deadlineUs = work.deadline().toNanos() / 1000;
        batchesChoices |= deadlineUs - leftUs >= Math.min(SLOW_SEARCH_US, deadlineUs / 4);
    }

    /**
     * What it has waited for, if it has met an open breaker and a dear round would now be spent on missing its deadline. Otherwise null. A wide round may
     * need all of the usual deadline, so its rule leaves it to the next attempt.
     */
    @Nullable
    Progress waitedTooLongFor(Script script, long leftUs) {
        boolean wide = script.width() >= WideRounds.FEWEST_DEVICES && work.isRule();
        return probes
                        && script.width() > 0
                        && leftUs < (wide ? Limits.DEADLINE.toNanos() / 1000 : LEAST_TIME_FOR_A_ROUND_US)
                ? waitedFor
                : null;
    }

    /** Beginning again at once would then only spin. */
    boolean keepsFindingDifferences() {
        return differences > 1;
    }

    /** The bags that a round of this course asks to be kept still. */
    List<String> stills(Program course) {
        return stilledInVain || (searchLocks.forElse() && course == work.program()) ? List.of() : searchLocks.bags();
    }

    void lostARound(Program course) {
        stilledInVain |= !stills(course).isEmpty();
    }

    void searchWasUndone(List<RefutedRound> refutations, Program course, Predicate<String> isDevice) {
        searchLocks = searchLocks.after(refutations, course != work.program(), isDevice);
    }

    void readingUndidSearch(List<RefutedRound> refutations) {
        batchesChoices |= refutations.size() > 2;
        searchLocks = searchLocks.afterAReading(refutations);
    }

    /** The search of {@code do} would be as long as the trial's was. If the trial passes, {@code do} follows it. */
    Program firstCourse() {
        Program trial = work.program().fallback;
        return searchLocks.turned() && trial != null && trial.turned != null ? trial.turned : work.program();
    }

    Program inItsOrder(Program course) {
        return searchLocks.turned() && course.turned != null ? course.turned : course;
    }

    /** Stops keeping bags still while the transaction waits, since it may be waiting for one of their writers. */
    void waits() {
        waitedFor = lastStop;
        searchLocks = SearchLockRequests.NONE;
    }

    /** A search that takes over half the deadline has no time to start again, so the next attempt begins where this one ends. */
    void ranOutOfTime() {
        if (differences > 0 && !stilledInVain) {
            work.program().leftOver = searchLocks;
        }
    }

    void takeWhatWasLeftOver() {
        if (!work.program().leftOver.bags().isEmpty()) {
            searchLocks = work.program().leftOver;
            work.program().leftOver = SearchLockRequests.NONE;
        }
    }

    void metAnOpenBreaker() {
        probes = true;
    }

    void stopped(Script script, Progress why, int step, boolean hadAskedForVotes) {
        lastStop = why;
        boolean ofALine = why.getStatus() == Progress.Status.UNMET || why.getStatus() == Progress.Status.FAILED;
        if (ofALine && hadAskedForVotes && step >= script.early() && script.width() > 0) {
            lateFailures.add(work, true);
        }
        boolean rehearsedInVain = rehearsesAll && step >= script.early() && hadAskedForVotes;
        bindsAllEarly |=
                why.getStatus() == Progress.Status.UNMET && (rehearsedInVain || step >= script.firstToRevisitABag());
        rehearsesAll |= step >= script.early();
        differences += why.getFailedRoundDiffers() ? 1 : 0;
    }
}
