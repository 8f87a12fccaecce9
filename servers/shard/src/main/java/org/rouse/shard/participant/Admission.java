package org.rouse.shard.participant;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.leading.Invariants;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.leading.Rank;
import org.rouse.shard.proto.Advance;
import org.rouse.shard.proto.Progress;
import org.rouse.shard.state.CompiledLines;
import org.rouse.shard.state.Lists;

/**
 * Settles conflicts before any radio is used.
 *
 * <p>A branch does not wait for an older one that it conflicts with. It binds on top of it and is decided after it,
 * so a hot tuple costs no round trip for each user. It queues only behind a claim that is not sealed, was crowded out or defers,
 * a younger holder, a full chain, one of the {@link CounterBatches}, a change of a setting that it reads, or an older branch that is queued for one of its bags.
 * One that has met its breaker also queues behind any other whose fall would be its own.
 *
 * <p>Every wait is thus for an older branch, for one that itself waits only for votes, or for a younger one that is made to give way after a short while. So no
 * cycle of waits lasts, within a shard or across several, and the oldest branch always gets through.
 *
 * <p>A {@code safety} branch passes the lesser ones in a queue even if they are older, as they are once it has waited for a tuple.
 * With its head start it also makes an older lesser holder give way, sooner than that could do the same to it.
 */
final class Admission {
    private static final long PATIENCE_WITH_RADIO_US = 300_000;
    private static final long PATIENCE_US = 5_000;

    /** Enough for one round of a lesser transaction that has been retried until it outranks {@code safety}. */
    private static final long SAFETYS_PATIENCE_US = 500_000;

    private static final long PATIENCE_WITH_SAFETY_US = 4 * SAFETYS_PATIENCE_US;

    /** A branch of another shard logs its promise, its home logs the decision, and the word goes there and back. */
    private static final int COMMITS_TO_END = 3;

    private static final long MOST_PATIENCE_FOR_THE_LOG_US = 1_500_000;

    /** A transaction that has had more rounds is likely to be searching, with a round for each choice. */
    private static final int FEW_ROUNDS = 8;

    final ContendedBags contendedBags;
    private final LeaderContext context;
    private final BagClaims claims;
    private final ChainLimits chains;
    private final Binder binder;
    private final CounterBatches counterBatches;
    private final SettingReads settingReads;
    private final Consumer<Branch> onBound;
    private final BiConsumer<Branch, Progress> onStopped;
    private final Map<String, SortedSet<Branch>> queues = new HashMap<>();

    /** The {@code safety} branches of each queue. */
    private final Map<String, SortedSet<Branch>> safetyQueues = new HashMap<>();

    Admission(
            LeaderContext context,
            BagClaims claims,
            ChainLimits chains,
            Binder binder,
            Consumer<Branch> onBound,
            BiConsumer<Branch, Progress> onStopped) {
        this.context = context;
        this.claims = claims;
        this.chains = chains;
        this.binder = binder;
        counterBatches = new CounterBatches(context, claims);
        settingReads = new SettingReads(context, claims);
        contendedBags = new ContendedBags(context);
        this.onBound = onBound;
        this.onStopped = onStopped;
    }

    void admit(Branch branch) {
        branch.place.youngerHolders = Integer.MAX_VALUE;
        branch.place.admittedUs = context.steadyUs();
        attempt(branch);
    }

    /** Takes the branch out of every queue. */
    void leave(Branch branch) {
        if (branch.place.patience != null) {
            branch.place.patience.cancel();
            branch.place.patience = null;
        }
        for (String bag : queues.isEmpty() ? List.<String>of() : branch.unboundBags()) {
            dequeue(safetyQueues, bag, branch);
            if (dequeue(queues, bag, branch)) {
                freed(bag);
            }
        }
        branch.unbound = CompiledLines.NONE;
    }

    private static void enqueue(Map<String, SortedSet<Branch>> byBag, String bag, Branch branch) {
        byBag.computeIfAbsent(bag, any -> new TreeSet<>(Comparator.comparing((Branch queued) -> queued.rank)))
                .add(branch);
    }

    private static boolean dequeue(Map<String, SortedSet<Branch>> byBag, String bag, Branch branch) {
        SortedSet<Branch> queue = byBag.get(bag);
        if (queue == null || !queue.remove(branch)) {
            return false;
        }
        if (queue.isEmpty()) {
            byBag.remove(bag);
        }
        return true;
    }

    void voted(BagClaim claim) {
        if (claim.crowdedOut) {
            claim.crowdedOut = false;
            freed(claim.bag);
        }
    }

    /** The younger ones that wait for this holder should let their devices go. An older one has stopped it, and is next. */
    void inDoubt(Branch holder) {
        for (String bag : holder.claims.keySet()) {
            SortedSet<Branch> queue = queues.get(bag);
            if (queue != null && holder.rank.isBefore(queue.first().rank)) {
                freed(bag);
            }
        }
    }

    /** A claim on the bag was sealed or has gone. */
    void freed(String bag) {
        if (safetyQueues.containsKey(bag)) {
            context.agenda().soon(() -> serveSafety(bag));
        }
        if (queues.containsKey(bag)) {
            context.agenda().whenThereIsTime(() -> serve(bag, false));
        }
    }

    private void serveSafety(String bag) {
        SortedSet<Branch> queue = safetyQueues.get(bag);
        if (queue != null) {
            attempt(queue.first());
        }
    }

    /**
     * The next convoy starts only once this shard's own users are through, with those that each of them sets off. But a search
     * would have the bag again by then, round after round.
     */
    private void serve(String bag, boolean atEnd) {
        SortedSet<Branch> queue = queues.get(bag);
        Branch passer = queue == null ? null : counterBatches.passer(queue, bag);
        if (passer != null) {
            attempt(passer);
        }
        if (queue != null && !queue.isEmpty() && (passer == null || queue.contains(passer))) {
            if (!atEnd && !queue.first().place.behindASearch && counterBatches.wouldLead(queue.first())) {
                context.agenda().atEnd(() -> serve(bag, true));
            } else {
                attempt(queue.first());
            }
        }
    }

    private void attempt(Branch branch) {
        context.agenda().actFor(branch::culprit, () -> bindOrQueue(branch));
    }

    private void bindOrQueue(Branch branch) {
        if (branch.unbound.isEmpty()) {
            return;
        }
        List<String> bags = branch.unboundBags();
        Set<Branch> obstacles = new LinkedHashSet<>();
        boolean passes = false;
        for (String bag : bags) {
            SortedSet<Branch> queue = (branch.urgency == Urgency.SAFETY ? safetyQueues : queues).get(bag);
            if (queue != null && queue.first().rank.isBefore(branch.rank) && !branch.claims.containsKey(bag)) {
                if (counterBatches.mayPass(branch, queue.first(), bag)) {
                    passes = true;
                } else {
                    obstacles.add(queue.first());
                }
            }
            for (BagClaim claim : claims.on(bag)) {
                if ((!claim.sealed
                                || claim.crowdedOut
                                || ((claim.defers || claim.leavesCommandsOut()) && claim.branch.end == null))
                        && claim.branch != branch) {
                    obstacles.add(claim.branch);
                }
            }
        }
        List<String> settings = settingReads.among(branch, bags);
        for (BagClaim changer : settingReads.changers(branch, settings)) {
            if (changer.branch.end != null) {
                stopForDoubt(branch, changer.bag);
                return;
            }
            obstacles.add(changer.branch);
        }
        if (obstacles.isEmpty() && !Lists.any(settings, settingReads::isOutdated)) {
            Binder.Result result = binder.bind(branch);
            if (result instanceof Binder.Stopped stopped) {
                onStopped.accept(branch, stopped.progress());
                return;
            }
            String inDoubt = firstBagInDoubt((Binder.Bound) result);
            if (inDoubt != null) {
                stopForDoubt(branch, inDoubt);
                return;
            }
            if (claim(branch, (Binder.Bound) result, settings, obstacles)) {
                counterBatches.bound(branch, passes);
                onBound.accept(branch);
                return;
            }
        }
        for (String bag : bags) {
            enqueue(queues, bag, branch);
            if (branch.urgency == Urgency.SAFETY) {
                enqueue(safetyQueues, bag, branch);
            }
        }
        branch.place.behindASearch = obstacles.stream().anyMatch(other -> other.request.getRound() > FEW_ROUNDS);
        contendedBags.queued(branch, obstacles);
        displaceYounger(branch, obstacles);
    }

    private void stopForDoubt(Branch branch, String bag) {
        branch.gaveWayIn = bag;
        onStopped.accept(
                branch,
                branch.stop(
                        Progress.Status.UNREADY,
                        Reason.DEADLINE,
                        bag,
                        "it is held for a shard that has yet to decide"));
    }

    /** A prepared holder that has stopped may wait long for its home. Chaining on it would tie up other bags and devices too. */
    private @Nullable String firstBagInDoubt(Binder.Bound bound) {
        for (Effect effect : bound.claimed()) {
            for (BagClaim claim : claims.on(effect.bag())) {
                if (claim.branch.end != null && claim.precedes(effect)) {
                    return effect.bag();
                }
            }
        }
        for (BagClaim claim : bound.passed()) {
            if (claim.branch.end != null) {
                return claim.bag;
            }
        }
        return null;
    }

    /**
     * Another shard's firings that have let go may still hold their tuples here. Its next firing would pass those by and
     * take a later one, unless it is dropped with them.
     */
    private boolean takesInTurn(BagClaim claim, Branch branch, Effect effect) {
        String home = branch.txn.getHome();
        return effect instanceof Effect.Take
                && !home.equals(context.building())
                && home.equals(claim.branch.txn.getHome())
                && claim.effects.stream().anyMatch(Effect.Take.class::isInstance);
    }

    /** Rooms that command one fan come in the order of their sensors' votes, and none has a reason to push the others aside. */
    private boolean mayFollow(Branch branch, Branch holder, boolean commands) {
        return (holder.rank.isBefore(branch.rank) && !overrules(branch, holder))
                || (commands && holder.waitsOnlyForVotes && holder.urgency == branch.urgency);
    }

    /** A branch falls with the one that it rests on. A rule that has met its breaker cannot afford that, so it queues instead. */
    private static boolean mayRestOn(Branch branch, Branch holder) {
        return !branch.request.getProbed() || branch.request.getCause() == holder.request.getCause();
    }

    private boolean claim(Branch branch, Binder.Bound bound, List<String> settings, Set<Branch> obstacles) {
        if (branch.request.getGoal() != Advance.Goal.REHEARSE) {
            Set<Branch> predecessors = new LinkedHashSet<>();
            List<Branch> restsOn = new ArrayList<>(0);
            for (Effect effect : bound.claimed()) {
                List<BagClaim> earlier = claims.on(effect.bag());
                if (earlier.isEmpty() || BagClaim.looksAtASensor(earlier.get(0).device, effect)) {
                    continue;
                }
                boolean full = earlier.size() >= chains.of(effect.bag())
                        && earlier.stream().noneMatch(claim -> claim.branch == branch);
                for (BagClaim claim : earlier) {
                    if (claim.branch != branch
                            && (claim.precedes(effect)
                                    || takesInTurn(claim, branch, effect)
                                    || (full && claim.device != null))) {
                        boolean commands = effect instanceof Effect.Put command && command.replaces();
                        // Which of a step's commands stand depends on the commands before it.
                        boolean rests = (!commands || claim.movesHolds || branch.kind == WorkKind.LOOP_STEP)
                                && !(effect instanceof Effect.Put && claim.device == null);
                        boolean follows = !full
                                && mayFollow(branch, claim.branch, commands)
                                && !counterBatches.waitsFor(branch, claim)
                                && (!rests || mayRestOn(branch, claim.branch));
                        (follows ? predecessors : obstacles).add(claim.branch);
                        if (rests) {
                            restsOn.add(claim.branch);
                        }
                    }
                }
            }
            for (BagClaim claim : bound.passed()) {
                boolean follows = mayFollow(branch, claim.branch, false)
                        && !counterBatches.waitsFor(branch, claim)
                        && mayRestOn(branch, claim.branch);
                (follows ? predecessors : obstacles).add(claim.branch);
                restsOn.add(claim.branch);
            }
            if (!obstacles.isEmpty()) {
                return false;
            }
            Invariants.check(!predecessors.contains(branch), "no branch waits for itself");
            Invariants.check(
                    branch.end == null || branch.state.isPrepared(), "a branch that has let go claims nothing more");
            bound.effects().forEach(effect -> claims.add(branch, effect));
            bound.standing().forEach(command -> claims.addStanding(branch, command));
            settings.forEach(bag -> settingReads.holdOrders(branch, bag));
            bound.deadEnds().forEach(end -> claims.hold(branch, end));
            branch.commands.bound(branch.unbound.lines(), branch.request.getSentList(), bound.bindings());
            branch.predecessors.addAll(predecessors);
            branch.restsOn.addAll(restsOn);
            predecessors.forEach(predecessor -> predecessor.successors.add(branch));
        }
        branch.bindings = bound.bindings();
        leave(branch);
        return true;
    }

    /**
     * A chain that is draining is left alone, since nobody younger can join it meanwhile. Breaking it up would send its
     * members back to the radio, to return as the older ones and break up the next.
     */
    private void displaceYounger(Branch branch, Set<Branch> obstacles) {
        int younger = (int)
                obstacles.stream().filter(other -> displaces(branch, other)).count();
        if (younger > 0 && younger < branch.place.youngerHolders) {
            branch.place.youngerHolders = younger;
            branch.place.stuckSinceUs = context.steadyUs();
        }
        long waitedUs = context.steadyUs() - branch.place.stuckSinceUs;
        long againInUs = Long.MAX_VALUE;
        for (Branch other : obstacles) {
            if (displaces(branch, other) && other.end == null) {
                long leftUs = patienceUs(branch, other) - waitedUs;
                if (leftUs > 0) {
                    againInUs = Math.min(againInUs, leftUs);
                } else {
                    branch.place.hasDisplaced = true;
                    other.gaveWayIn = other.firstBagAmong(Set.copyOf(branch.unboundBags()));
                    onStopped.accept(
                            other, other.lost(other.working().getBag(), "it gave way to an older transaction"));
                }
            }
        }
        if (branch.place.patience != null) {
            branch.place.patience.cancel();
        }
        boolean stillQueued = !branch.unbound.isEmpty() && againInUs != Long.MAX_VALUE;
        branch.place.patience = stillQueued ? context.agenda().after(againInUs, () -> attempt(branch)) : null;
    }

    private boolean displaces(Branch branch, Branch other) {
        return branch.rank.isBefore(other.rank) || overrules(branch, other);
    }

    /** Whether it is a {@code safety} branch with its head start, and the other a lesser one. */
    private boolean overrules(Branch branch, Branch other) {
        return branch.urgency == Urgency.SAFETY
                && other.urgency != Urgency.SAFETY
                && context.rankClock().nowUs() - branch.rank.atUs() >= Rank.headStartUs(Urgency.SAFETY) / 2;
    }

    /** A round that has woken devices is dear to repeat, and usually about to end. A slow log makes that end later. */
    private long patienceUs(Branch waiter, Branch holder) {
        if (waiter.urgency == Urgency.SAFETY && holder.urgency != Urgency.SAFETY) {
            return waiter.rank.isBefore(holder.rank) ? 0 : SAFETYS_PATIENCE_US;
        }
        if (overrules(holder, waiter)) {
            return PATIENCE_WITH_SAFETY_US;
        }
        // Without devices a round is cheap to repeat, and may be waiting for the older one in another shard.
        if (holder.request.getWidth() == 0) {
            return PATIENCE_US;
        }
        boolean pastBinding =
                holder.wantsVotes() || holder.claims.values().stream().anyMatch(BagClaim::wasAsked);
        long forTheLogUs = Math.min(COMMITS_TO_END * context.leaderLag().worstUs(), MOST_PATIENCE_FOR_THE_LOG_US);
        return forTheLogUs + (pastBinding ? PATIENCE_WITH_RADIO_US : PATIENCE_US);
    }
}
