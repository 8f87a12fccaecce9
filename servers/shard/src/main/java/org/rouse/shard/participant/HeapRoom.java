package org.rouse.shard.participant;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.Ops;
import org.rouse.shard.state.SafetyReserve;
import org.rouse.shard.state.StagedParts;

/** Keeps a shard's tuples, and what its commits still owe, within its share of the heap. A commit pays for all its stages at once. */
final class HeapRoom {
    /** Most stages are over in a moment. So much may be owed however full the bags are, or no rule with {@code then} could empty them. */
    private static final long ALWAYS_OWED_BYTES = 256 << 10;

    private HeapRoom() {}

    /** A bag that the branch stores into or owes to, if it would leave the shard larger than it was and than it may be. */
    static @Nullable String overfilled(LeaderContext context, Branch branch, List<Effect> effects) {
        String bag = null;
        long stored = 0;
        long owed = 0;
        for (Effect effect : effects) {
            stored += growth(effect);
            if (effect instanceof Effect.Later) {
                owed += StagedParts.heapBytesBesideATuple();
            }
            boolean stores = effect.eventual() instanceof Effect.Put
                    && context.plan().stores().contains(effect.bag());
            bag = stores || (bag == null && effect instanceof Effect.Later) ? effect.bag() : bag;
        }
        if (bag == null
                || branch.kind.isFollowUp()
                || context.heapLimits()
                        .tuples()
                        .permits(
                                context.building(),
                                context.state().ownHeapBytes() + stored + owed,
                                SafetyReserve.of(branch.urgency))) {
            return null;
        }
        for (BagClaim claim : branch.claims.values()) {
            stored += claim.effects.stream().mapToLong(HeapRoom::growth).sum();
        }
        return stored + (context.state().staged().heapBytes() < ALWAYS_OWED_BYTES ? 0 : owed) > 0 ? bag : null;
    }

    private static long growth(Effect effect) {
        if (effect.eventual() instanceof Effect.Put put) {
            return put.replaces() ? 0 : put.entry().tuple().heapBytes();
        }
        return effect instanceof Effect.Take ? -Ops.entry(effect).tuple().heapBytes() : 0;
    }
}
