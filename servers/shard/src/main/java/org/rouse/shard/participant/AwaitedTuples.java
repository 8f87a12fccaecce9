package org.rouse.shard.participant;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.Limits;
import org.rouse.rules.Line;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Effect;
import org.rouse.rules.matching.Matcher;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.leading.Rank;
import org.rouse.shard.proto.Advance;
import org.rouse.shard.proto.Sought;
import org.rouse.shard.state.Ops;

/**
 * Keeps a new tuple of a store bag, for a moment, for a {@code safety} transaction that has looked for it in vain. That one holds
 * nothing, and may need a trip to come back, while its rivals are woken by the tuple itself.
 *
 * <p>It comes twice: to look, and then to bind with its head start. If it comes to look a second time it is stuck on
 * something else, and nothing more is kept for it.
 *
 * <p>A home that has first to ask what a bag is sends its pattern along. Until its first look, all that fits is kept.
 */
final class AwaitedTuples {
    /** A waiting transaction looks again at least once a second. One of another shard may end unheard. */
    private static final long REMEMBERED_US = 1_200_000;

    /** With the trips to its home, long enough for both visits. */
    private static final long KEPT_US = 500_000;

    private static final int TRIPS = 4;
    private static final long LONGEST_TRIP_US = 750_000;

    /** A bound on what waiters add to the work of each take, as is the next constant. */
    private static final int MOST_WAITERS_ON_A_BAG = 16;

    private static final int MOST_TUPLES_TRIED = 200;
    private static final int MOST_EXPECTED = 256;

    private final LeaderContext context;
    private final BagClaims claims;
    private final ToLongFunction<String> tripUs;
    private final Map<Sought, Long> expectedUntilUs = new LinkedHashMap<>();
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

    AwaitedTuples(LeaderContext context, BagClaims claims, ToLongFunction<String> tripUs) {
        this.context = context;
        this.claims = claims;
        this.tripUs = tripUs;
    }

    /** A home repeats its question until it is answered, which a broken link must not turn into a lock. */
    void expect(Sought sought) {
        if (context.plan().stores().contains(sought.getBag())
                && expectedUntilUs.size() < MOST_EXPECTED
                && !expectedUntilUs.containsKey(sought)) {
            long forUs = KEPT_US + tripsUs(sought.getTxn());
            expectedUntilUs.put(sought, context.steadyUs() + forUs);
            context.agenda().after(forUs, () -> context.wakeups().signal(sought.getBag()));
        }
    }

    void unmet(Branch branch) {
        if (branch.urgency != Urgency.SAFETY) {
            return;
        }
        BranchQuery question = BranchQuery.of(branch, context);
        looked(branch);
        long untilUs = context.steadyUs() + Math.min(REMEMBERED_US + tripsUs(branch.txn), branch.request.getLeftUs());
        for (Line line : branch.unbound.lines()) {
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
        looked(branch);
        if (branch.urgency == Urgency.SAFETY && !byBag.isEmpty()) {
            BranchQuery question = BranchQuery.of(branch, context);
            for (String bag : branch.unboundBags()) {
                drop(bag, waiter -> waiter.txn.equals(branch.txn) && isOverAfter(waiter, question, branch));
            }
        }
    }

    @Nullable
    String firstBagKeptFrom(Branch branch, List<Effect> effects) {
        if ((byBag.isEmpty() && expectedUntilUs.isEmpty())
                || branch.urgency == Urgency.SAFETY
                || branch.kind.isFollowUp()) {
            return null;
        }
        for (Effect effect : effects) {
            boolean kept = effect instanceof Effect.Take taken && isExpected(taken);
            for (Waiter waiter : byBag.getOrDefault(effect.bag(), List.of())) {
                if (effect instanceof Effect.Take take && !hasLapsed(waiter) && wouldUse(waiter, take, branch)) {
                    kept = true;
                    waiter.untilUs = waiter.keeps ? waiter.untilUs : context.steadyUs() + KEPT_US + tripsUs(waiter.txn);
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
        expectedUntilUs.values().removeIf(untilUs -> context.steadyUs() - untilUs > Limits.DEADLINE.toNanos() / 1000);
    }

    private long tripsUs(TxnId txn) {
        return txn.getHome().equals(context.building())
                ? 0
                : TRIPS * Math.min(LONGEST_TRIP_US, tripUs.applyAsLong(txn.getHome()));
    }

    private boolean isExpected(Effect.Take take) {
        return expectedUntilUs.entrySet().stream()
                .anyMatch(each -> context.steadyUs() < each.getValue()
                        && each.getKey().getBag().equals(take.bag())
                        && Protos.pattern(each.getKey().getPatternList())
                                .fits(take.entry().tuple()));
    }

    private void looked(Branch branch) {
        for (String bag : expectedUntilUs.isEmpty() ? List.<String>of() : branch.unboundBags()) {
            if (expectedUntilUs
                    .keySet()
                    .removeIf(each ->
                            each.getTxn().equals(branch.txn) && each.getBag().equals(bag))) {
                context.wakeups().signal(bag);
            }
        }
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
        Bags seen = claims.seenBy(taker);
        BoundedBags all = new BoundedBags(seen, context.indexer(), MOST_TUPLES_TRIED);
        boolean uses = uses(waiter, take, all);
        if (all.cutShort == null) {
            return uses;
        }
        // The waiter has been through the older tuples in vain, so this one is tried first.
        Bags takenFirst = (bag, pattern) ->
                bag.equals(take.bag()) && pattern.fits(take.entry().tuple())
                        ? List.of(take.entry()).iterator()
                        : seen.find(bag, pattern);
        return uses(waiter, take, new BoundedBags(takenFirst, context.indexer(), MOST_TUPLES_TRIED));
    }

    private static boolean uses(Waiter waiter, Effect.Take take, Bags bags) {
        return waiter.question.solve(bags, end -> {}) instanceof Matcher.Solution solution
                && solution.effects().stream()
                        .anyMatch(effect -> (effect instanceof Effect.Take || effect instanceof Effect.Read)
                                && effect.bag().equals(take.bag())
                                && Ops.entry(effect).id() == take.entry().id());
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
