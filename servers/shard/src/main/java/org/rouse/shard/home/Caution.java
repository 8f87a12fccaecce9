package org.rouse.shard.home;

import org.rouse.shard.proto.Progress;

/**
 * What one transaction does so as not to wake devices for a round that then fails at a late step. It starts hasty, since a
 * counter that is bound early is held while the radio works.
 */
final class Caution {
    private final LateFailures lateFailures;
    private final Work work;
    private boolean rehearsesAll;

    /**
     * A late line has failed that cannot be rehearsed, or whose tuple went to a transaction that came after its rehearsal.
     * Left late, it would have each try wake the devices in vain.
     */
    private boolean bindsAllEarly;

    private boolean wary;

    /** How often a round that had failed would have gone otherwise by the time of the one that rested on it. */
    private int differences;

    Caution(LateFailures lateFailures, Work work) {
        this.lateFailures = lateFailures;
        this.work = work;
    }

    /** After a late line has failed once, no device is woken again until all of them look likely to pass. */
    boolean rehearsesAll() {
        return rehearsesAll;
    }

    boolean bindsAllEarly() {
        return bindsAllEarly || differences > 0 || (wary && lateFailures.hasAny(work));
    }

    /** A shard has said that the rule's rounds have wasted too much on one of its devices. */
    boolean isWary() {
        return wary;
    }

    /** Beginning again at once would then only spin. */
    boolean keepsFindingDifferences() {
        return differences > 1;
    }

    void beWary() {
        wary = true;
    }

    /** Whether being wary could make a difference to this round. */
    boolean isHasty(Script script) {
        return !wary
                && !work.cause().getDecision().hasFollows()
                && (script.early() < script.steps().size()
                        || !script.otherBuildings().isEmpty());
    }

    void stopped(Script script, Progress why, int step, boolean hadAskedForVotes) {
        boolean rehearsedInVain = rehearsesAll && step >= script.early() && hadAskedForVotes;
        bindsAllEarly |=
                why.getStatus() == Progress.Status.UNMET && (rehearsedInVain || step >= script.firstToRevisitABag());
        rehearsesAll |= step >= script.early();
        differences += why.getFailedRoundDiffers() ? 1 : 0;
    }
}
