package org.rouse.shard.participant;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.Line;
import org.rouse.rules.matching.Effect;
import org.rouse.rules.matching.Matcher;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.leading.Rank;
import org.rouse.shard.proto.Advance;

/**
 * Keeps a new tuple of a store bag, for a moment, for a {@code safety} transaction that has looked for it in vain. That one holds
 * nothing, and may need a trip to come back, while its rivals are woken by the tuple itself.
 *
 * <p>It comes twice: to look, and then to bind with its head start. If it comes to look a second time it is stuck on
 * something else, and nothing more is kept for it.
 */
final class AwaitedTuples {
    /** A waiting transaction looks again at least once a second. One of another shard may end unheard. */
    private static final long REMEMBERED_US = 1_200_000;

    /** Long enough for both visits, at a round trip of 100 ms. */
    private static final long KEPT_US = 500_000;

    /** A bound on what waiters add to the work of each take, as is the next constant. */
    private static final int MOST_WAITERS_ON_A_BAG = 16;

    private static final int MOST_TUPLES_TRIED = 200;

    private final LeaderContext context;
    private final BagClaims claims;
    private final Map<String, List<Waiter>> byBag = new HashMap<>();

    private static final class Waiter {
        final TxnId txn;
        final BranchQuery question;
        long untilUs;
        boolean keeps;

        /** The rank of the look that found the waiter's lines met. */
        @Nullable
        Rank foundAt;

        Waiter(TxnId txn, BranchQuery question, long untilUs) {
            this.txn = txn;
            this.question = question;
            this.untilUs = untilUs;
        }
    }

    AwaitedTuples(LeaderContext context, BagClaims claims) {
        this.context = context;
        this.claims = claims;
    }

    void unmet(Branch branch) {
        if (branch.urgency != Urgency.SAFETY) {
            return;
        }
        BranchQuery question = BranchQuery.of(branch, context);
        long untilUs = context.steadyUs() + Math.min(REMEMBERED_US, branch.request.getLeftUs());
        for (Line line : branch.unbound) {
            if (line instanceof Line.Seek seek
                    && seek.verb().binds()
                    && context.plan().stores().contains(seek.bag())) {
                drop(seek.bag(), waiter -> waiter.txn.equals(branch.txn) && waiter.question.equals(question));
                List<Waiter> waiters = byBag.computeIfAbsent(seek.bag(), any -> new ArrayList<>());
                if (waiters.size() < MOST_WAITERS_ON_A_BAG) {
                    waiters.add(new Waiter(branch.txn, question, untilUs));
                }
            }
        }
    }

    void met(Branch branch) {
        if (branch.urgency == Urgency.SAFETY && !byBag.isEmpty()) {
            BranchQuery question = BranchQuery.of(branch, context);
            for (String bag : branch.unboundBags()) {
                drop(bag, waiter -> waiter.txn.equals(branch.txn) && isOverAfter(waiter, question, branch));
            }
        }
    }

    @Nullable
    String firstBagKeptFrom(Branch branch, List<Effect> effects) {
        if (byBag.isEmpty() || branch.urgency == Urgency.SAFETY || branch.request.getFollowUp()) {
            return null;
        }
        for (Effect effect : effects) {
            boolean kept = false;
            for (Waiter waiter : byBag.getOrDefault(effect.bag(), List.of())) {
                if (effect instanceof Effect.Take take && !hasLapsed(waiter) && wouldUse(waiter, take, branch)) {
                    kept = true;
                    waiter.untilUs = waiter.keeps ? waiter.untilUs : context.steadyUs() + KEPT_US;
                    waiter.keeps = true;
                }
            }
            if (kept) {
                return effect.bag();
            }
        }
        return null;
    }

    /** The transaction will not look again. */
    void forget(TxnId txn) {
        dropAll(waiter -> waiter.txn.equals(txn));
    }

    void tick() {
        context.ticker().briskIf(!byBag.isEmpty());
        dropAll(this::hasLapsed);
    }

    /** Each look ranks later than the last, and a head start earlier. */
    private static boolean isOverAfter(Waiter waiter, BranchQuery question, Branch branch) {
        if (!waiter.question.equals(question)) {
            return false;
        }
        if (waiter.foundAt == null) {
            waiter.foundAt = branch.rank;
        }
        return waiter.foundAt.isBefore(branch.rank)
                || (branch.rank.isBefore(waiter.foundAt) && branch.request.getGoal() != Advance.Goal.REHEARSE);
    }

    private boolean hasLapsed(Waiter waiter) {
        return context.steadyUs() >= waiter.untilUs
                || waiter.question.siteVersion() != context.plan().source().getVersion();
    }

    private boolean wouldUse(Waiter waiter, Effect.Take take, Branch taker) {
        BoundedBags bags = new BoundedBags(claims.seenBy(taker), context.indexer(), MOST_TUPLES_TRIED);
        return waiter.question.solve(bags, end -> {}) instanceof Matcher.Solution solution
                && solution.effects().stream()
                        .anyMatch(effect -> (effect instanceof Effect.Take || effect instanceof Effect.Read)
                                && effect.bag().equals(take.bag())
                                && DeviceLines.entry(effect).id()
                                        == take.entry().id());
    }

    private void dropAll(Predicate<Waiter> over) {
        if (!byBag.isEmpty()) {
            byBag.keySet().stream().sorted().toList().forEach(bag -> drop(bag, over));
        }
    }

    private void drop(String bag, Predicate<Waiter> over) {
        List<Waiter> waiters = byBag.get(bag);
        List<Waiter> gone =
                waiters == null ? List.of() : waiters.stream().filter(over).toList();
        if (waiters != null && waiters.removeAll(gone) && waiters.isEmpty()) {
            byBag.remove(bag);
        }
        if (gone.stream().anyMatch(waiter -> waiter.keeps)) {
            context.wakeups().signal(bag);
        }
    }
}
