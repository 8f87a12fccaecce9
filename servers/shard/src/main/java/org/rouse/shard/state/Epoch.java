package org.rouse.shard.state;

import static java.util.Objects.requireNonNull;
import static org.rouse.messages.EpochDates.LATEST;
import static org.rouse.messages.EpochDates.MOST_AHEAD_S;
import static org.rouse.messages.EpochDates.SECONDS_A_TERM;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.EpochDates;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Pause;

/**
 * Where a shard's counters stand after its log may have lost its end.
 *
 * <p>What was lost cannot be asked of the log, so an epoch is a time: the seconds since 2020. Every counter that devices,
 * gateways or other shards remember grows more slowly than its floor here does, so the floor of a new epoch is above
 * whatever any earlier one used, even one of which no trace is left. No counter ever goes below what the log has.
 *
 * @param number zero until the first override or restore
 * @param termOffset what is added to a Raft term wherever it is shown
 * @param pause null while the shard serves
 */
public record Epoch(int number, long termOffset, @Nullable Pause pause) {
    static final Epoch FIRST = new Epoch(0, 0, null);

    private static final int SECONDS_AN_INCARNATION = 3_600;
    private static final long PARTS_A_SECOND = 64;

    /** A gateway writes part numbers down once a minute. */
    private static final long LEAST_MARGIN_S = 120;

    /** The epoch of this time, or zero if a clock that shows it must be wrong. */
    public static int at(long wallUs) {
        return EpochDates.at(wallUs);
    }

    /** An epoch whose floors are above this term and this part number. */
    static int above(long term, long partNumber) {
        return (int) Math.min(LATEST, Math.max((term + 1) * SECONDS_A_TERM, partNumber / PARTS_A_SECOND + 1));
    }

    /** Whether a gateway's word that this epoch has been used is believed. A stolen one must not use them all up. */
    public static boolean isCredible(int epoch, long wallUs) {
        return EpochDates.isCredible(epoch, wallUs);
    }

    /**
     * An epoch whose floors are well above this term and this part number, or zero if they are not credible. It is twice as far beyond this
     * one as they are, so a gateway that lies can have it raised only some twenty times.
     */
    public int wellAbove(long term, long partNumber, long wallUs) {
        if (term < 0 || term > LATEST || partNumber < 0 || !isCredible(above(term, partNumber), wallUs)) {
            return 0;
        }
        long used = above(term, partNumber);
        return (int) Math.min(LATEST, used + Math.max(LEAST_MARGIN_S, Math.min(used - number, MOST_AHEAD_S)));
    }

    /** Of a restore that has begun and not ended. */
    public int pagesLoaded() {
        return pause == null ? 0 : pause.getPagesLoaded();
    }

    public boolean owesLoad() {
        return pause != null && pause.getLoadOwed();
    }

    /** Whether a restore has begun and not ended. */
    public boolean isHalfRestored() {
        return owesLoad() || pagesLoaded() > 0;
    }

    Epoch withLoadOwed(boolean owed) {
        return new Epoch(
                number,
                termOffset,
                requireNonNull(pause).toBuilder().setLoadOwed(owed).build());
    }

    Epoch loadedAt(long steadyUs) {
        return new Epoch(
                number,
                termOffset,
                requireNonNull(pause).toBuilder()
                        .setLoadedSteadyUs(steadyUs)
                        .clearLapses()
                        .build());
    }

    /** The holds that a restore in this pause has taken from the shard. Their devices keep them until it resumes. */
    public List<Op> droppedHolds() {
        return pause == null ? List.of() : pause.getDroppedHoldsList();
    }

    Epoch withDroppedHolds(List<Op> holds) {
        return new Epoch(
                number,
                termOffset,
                requireNonNull(pause).toBuilder()
                        .clearDroppedHolds()
                        .addAllDroppedHolds(holds)
                        .build());
    }

    Epoch withPagesLoaded(int pages) {
        return new Epoch(
                number,
                termOffset,
                requireNonNull(pause).toBuilder().setPagesLoaded(pages).build());
    }

    /** How many low bits of an id are the leader's to count in. Terms are larger after the first epoch. */
    public int serialBits() {
        return number == 0 ? 40 : 34;
    }

    long leastTerm() {
        return number / SECONDS_A_TERM;
    }

    long leastPartNumber() {
        return number * PARTS_A_SECOND;
    }

    int leastIncarnation() {
        return number / SECONDS_AN_INCARNATION;
    }

    /** The first epoch whose incarnations are above this one. */
    public static int aboveIncarnation(int incarnation) {
        return (int) Math.min(LATEST, (Integer.toUnsignedLong(incarnation) + 1) * SECONDS_AN_INCARNATION);
    }

    long leastFeedCursor() {
        return (long) number << 20;
    }
}
