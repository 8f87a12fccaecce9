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

    /** Once may be a race for the tuple. */
    private static final int MOST_VAIN_HEAD_STARTS = 2;

    private final Urgency urgency;
    private final Program program;
    private final Rank first;
    private Rank rank;
    private boolean gaveUpItsPlace;
    private boolean lacksHeadStart;
    /** It has regained its head start, and has yet to meet its lines with that. */
    private boolean isUnproven;

    TransactionRank(long sinceWallUs, Urgency urgency, TxnId id, Program program) {
        this.urgency = urgency;
        this.program = program;
        first = Rank.of(sinceWallUs, urgency, id);
        rank = first;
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
        gaveUpItsPlace = true;
        lacksHeadStart = !deviceIsBack;
        isUnproven = false;
        rank = deviceIsBack
                ? Rank.of(wallUs, urgency, rank.txn())
                : new Rank(wallUs - (urgency == Urgency.SAFETY ? SAFETY_LOOKS_FIRST_US : 0), rank.txn());
    }

    void lacksATuple() {
        program.vainHeadStarts += isUnproven ? 1 : 0;
        isUnproven = false;
    }

    /**
     * A round has found that every line can be met. True if that gives it a better rank. Lines may be met only on top of a lesser
     * transaction, which the head start would push aside each time. So after vain head starts it follows that one instead.
     *
     * @param metABreaker it cannot afford to give way once its devices are awake, so it gets its age back too, whatever its priority
     */
    boolean cameUnstuck(long wallUs, boolean metABreaker) {
        boolean lacks = metABreaker ? gaveUpItsPlace : lacksHeadStart && urgency == Urgency.SAFETY;
        boolean regains = lacks && program.vainHeadStarts < MOST_VAIN_HEAD_STARTS;
        gaveUpItsPlace &= !metABreaker;
        isUnproven = regains;
        if (regains) {
            lacksHeadStart = false;
            rank = metABreaker ? first : Rank.of(wallUs, urgency, rank.txn());
        } else {
            program.vainHeadStarts = 0;
        }
        return regains;
    }
}
