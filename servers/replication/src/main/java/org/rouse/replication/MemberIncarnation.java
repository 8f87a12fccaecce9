package org.rouse.replication;

import java.util.List;
import org.rouse.replication.proto.Rejoined;

/**
 * One life of a member. It cannot tell an old disk from a good one, so it starts outside every ordinary quorum, and
 * enters them once it has applied a record with this life's nonce. That record was made after the life began and
 * committed without it, so the log before it holds all that an earlier life may have promised.
 *
 * <p>A life that founded its group together with every other voter needs no record: all their logs were empty then, so
 * earlier lives promised nothing. It must wait until nobody can take empty logs as leave to found the group again.
 */
final class MemberIncarnation {
    private final Rejoined record;
    private boolean rejoined;
    private boolean forced;
    private List<Long> foundingBoots = List.of();

    /** The clock is mixed in so that a host which repeats its seed still gets a fresh nonce. */
    MemberIncarnation(MemberContext memberContext) {
        long nonce = memberContext.random().nextLong() ^ memberContext.loop().wallUs();
        record = Rejoined.newBuilder()
                .setNode(memberContext.self())
                .setBoot(nonce)
                .build();
    }

    Rejoined record() {
        return record;
    }

    long nonce() {
        return record.getBoot();
    }

    boolean hasRejoined() {
        return rejoined;
    }

    void forced() {
        forced = true;
    }

    /** Whether its log is known not to be an earlier copy. A forced recovery vouches only for the life in which it was ordered. */
    boolean isVouchedFor() {
        return rejoined || forced;
    }

    /** Empty unless this life is among them. */
    List<Long> foundingBoots() {
        return foundingBoots;
    }

    void heardOfFounding(List<Long> boots) {
        if (boots.contains(nonce())) {
            foundingBoots = List.copyOf(boots);
        }
    }

    void rejoinIfAFounder(MemberContext memberContext) {
        if (!rejoined && !foundingBoots.isEmpty()) {
            rejoined = memberContext
                    .hostKnowledge()
                    .isFoundedForGood(memberContext.initial().getVotersList());
        }
    }

    /** An earlier life may have voted in this term, so the vote counts as spent. */
    void committed(Rejoined committed, Raft raft) {
        if (!rejoined && committed.equals(record)) {
            rejoined = true;
            raft.spendVote();
        }
    }
}
