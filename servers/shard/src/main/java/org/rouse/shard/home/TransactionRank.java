package org.rouse.shard.home;

import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Urgency;
import org.rouse.shard.leading.Rank;

/**
 * The rank of one transaction from round to round. It gives up its place when it begins to wait. Most looks find it as stuck as
 * before, so it also does without its head start: with that, each look would push aside those that can commit, even the one that
 * brings its tuple.
 */
final class TransactionRank {
    /** Enough to be the first of those that the same news has woken. */
    private static final long SAFETY_LOOKS_FIRST_US = 10_000;

    private final Urgency urgency;
    private Rank rank;
    private boolean lacksHeadStart;

    TransactionRank(long sinceWallUs, Urgency urgency, TxnId id) {
        this.urgency = urgency;
        rank = Rank.of(sinceWallUs, urgency, id);
    }

    Rank rank() {
        return rank;
    }

    void comeAfter(Rank earlier) {
        if (!earlier.isBefore(rank)) {
            rank = new Rank(earlier.atUs(), rank.txn());
        }
    }

    /** Ranks the transaction for its next look. Only news of the device that it waits for is worth a head start. */
    void lookAgain(long wallUs, boolean deviceIsBack) {
        lacksHeadStart = !deviceIsBack;
        rank = deviceIsBack
                ? Rank.of(wallUs, urgency, rank.txn())
                : new Rank(wallUs - (urgency == Urgency.SAFETY ? SAFETY_LOOKS_FIRST_US : 0), rank.txn());
    }

    /** A look has found that every line can be met. True if that gives it a better rank. */
    boolean cameUnstuck(long wallUs) {
        boolean regains = lacksHeadStart && urgency == Urgency.SAFETY;
        if (regains) {
            lacksHeadStart = false;
            rank = Rank.of(wallUs, urgency, rank.txn());
        }
        return regains;
    }
}
