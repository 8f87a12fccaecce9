package org.rouse.shard.participant;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.leading.Rank;

/**
 * Keeps writers out of the store bags that a search goes through one round at a time, once a change has made it start again. That is
 * only so that it ends: {@link Rechecks} still decides whether it was right. A writer waits holding nothing, so there is no cycle.
 */
final class SearchLocks {
    /** How long a bag is kept still from one round to the next. A transaction of another shard may end unheard. */
    private static final long KEPT_US = 1_000_000;

    private final LeaderContext context;
    private final Map<String, Searcher> byBag = new LinkedHashMap<>();

    private record Searcher(Rank rank, Urgency urgency, long untilUs) {
        boolean is(TxnId txn) {
            return rank.txn().equals(txn);
        }
    }

    SearchLocks(LeaderContext context) {
        this.context = context;
    }

    /** The branch has a new request. A bag is still for one search at a time. */
    void asked(Branch branch) {
        for (String bag : branch.request.getStillsList()) {
            Searcher first = byBag.get(bag);
            if (context.plan().stores().contains(bag) && (first == null || first.is(branch.txn))) {
                byBag.put(bag, new Searcher(branch.rank, branch.urgency, context.steadyUs() + KEPT_US));
            }
        }
    }

    /**
     * Frees the branch's bags if its request asks for none to be kept still. That request has just been bound, with any
     * dead ends, or has failed.
     */
    void answered(Branch branch) {
        if (branch.request.getStillsCount() == 0) {
            forget(branch.txn);
        }
    }

    @Nullable
    String firstBagKeptFrom(Branch branch, List<Effect> effects) {
        if (byBag.isEmpty() || branch.urgency == Urgency.SAFETY || branch.kind.isFollowUp()) {
            return null;
        }
        for (Effect effect : effects) {
            Searcher searcher = effect.writes() ? byBag.get(effect.bag()) : null;
            if (searcher != null && !searcher.is(branch.txn) && !outranks(branch, searcher)) {
                return effect.bag();
            }
        }
        return null;
    }

    void forget(TxnId txn) {
        if (!byBag.isEmpty()) {
            drop(searcher -> searcher.is(txn));
        }
    }

    void tick() {
        context.ticker().briskIf(!byBag.isEmpty());
        drop(searcher -> context.steadyUs() >= searcher.untilUs);
    }

    /** Rank alone would not do, since a searcher that has once waited has lost its head start. */
    private static boolean outranks(Branch writer, Searcher searcher) {
        return Rank.headStartUs(writer.urgency) > Rank.headStartUs(searcher.urgency)
                && writer.rank.isBefore(searcher.rank);
    }

    private void drop(Predicate<Searcher> over) {
        for (String bag : List.copyOf(byBag.keySet())) {
            Searcher searcher = byBag.get(bag);
            if (searcher != null && over.test(searcher)) {
                byBag.remove(bag);
                context.wakeups().signal(bag);
            }
        }
    }
}
