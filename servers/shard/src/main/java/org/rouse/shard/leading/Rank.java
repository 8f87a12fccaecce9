package org.rouse.shard.leading;

import java.util.Comparator;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Urgency;

/** The one order in which all shards settle conflicts. Lesser goes first. A branch has it by the {@link RankClock}. */
public record Rank(long atUs, TxnId txn) implements Comparable<Rank> {
    private static final long SAFETY_HEAD_START_US = 30_000_000;
    private static final Comparator<Rank> ORDER = Comparator.comparingLong(Rank::atUs)
            .thenComparingLong(rank -> rank.txn.getCounter())
            .thenComparingLong(rank -> rank.txn.getTerm())
            .thenComparing(rank -> rank.txn.getHome());

    /** A head start rather than a strict class, so that nothing starves. */
    public static Rank of(long sinceWallUs, Urgency urgency, TxnId txn) {
        return new Rank(sinceWallUs - headStartUs(urgency), txn);
    }

    public static long headStartUs(Urgency urgency) {
        return switch (urgency) {
            case SAFETY -> SAFETY_HEAD_START_US;
            case MANUAL -> 10_000_000;
            case COMFORT -> 0;
            default -> 2_000_000;
        };
    }

    /** Whether it is a safety transaction's, or has waited long enough to rank as one. */
    boolean isPressing(long wallUs) {
        return wallUs - atUs >= SAFETY_HEAD_START_US;
    }

    public boolean isBefore(Rank other) {
        return compareTo(other) < 0;
    }

    @Override
    public int compareTo(Rank other) {
        return ORDER.compare(this, other);
    }
}
