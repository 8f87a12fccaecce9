package org.rouse.shard.participant;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.leading.Rank;
import org.rouse.shard.proto.StagedPart;
import org.rouse.shard.state.Ops;

/**
 * Keeps a device's point, for a while, for a part that waits after {@code then}.
 *
 * <p>Those who find it kept hold nothing and so lose their rank. They form a line instead, by the rank that they came
 * with. A rule keeps its place from one attempt to the next. Nobody behind them may
 * promise the point again, or a busy rule with {@code then} would keep it for ever. Only a {@code safety} transaction
 * passes a promise or a line of lower priority. One that finds somebody who has been passed before gives them a moment.
 */
final class PointReservations {
    /** The longest that a promised point is kept from others. With the time to look again, it stays inside the 30 s that bound a lock. */
    private static final long KEPT_US = 25_000_000;
    /** A waiting transaction looks again at least once a second. One of another shard may end unheard. */
    private static final long PLACE_IN_LINE_US = 1_200_000;

    /** A rule pauses for up to 6 s after an attempt that woke devices. */
    private static final long PLACE_BETWEEN_ATTEMPTS_US = 6_000_000 + PLACE_IN_LINE_US;

    /** Long enough for a round over a poor path. */
    private static final long SAFETY_GIVES_WAY_US = 500_000;

    private final LeaderContext context;
    private final Map<Claimant, Waiter> line = new LinkedHashMap<>();

    /** The safety transaction that first passed each waiter. */
    private final Map<Claimant, TxnId> passedBy = new HashMap<>();

    /** A client's transaction, or a rule with all its attempts. */
    private record Claimant(@Nullable TxnId txn, int rule) {
        static Claimant of(Branch branch) {
            return branch.kind == WorkKind.REQUEST
                    ? new Claimant(branch.txn, 0)
                    : new Claimant(null, branch.request.getCause());
        }
    }

    /** {@code txn} is the attempt that last found the point kept. */
    private record Waiter(TxnId txn, String bag, int point, Urgency urgency, Rank rank, long sinceUs, long untilUs) {
        Waiter until(long laterUs) {
            return new Waiter(txn, bag, point, urgency, rank, sinceUs, laterUs);
        }

        boolean sharesPoint(Waiter other) {
            return bag.equals(other.bag) && point == other.point;
        }
    }

    PointReservations(LeaderContext context) {
        this.context = context;
    }

    @Nullable
    String firstBagKeptFrom(Branch branch, List<Effect> effects) {
        if (branch.kind.finishesACommit()
                || (line.isEmpty() && context.state().staged().transactions().isEmpty())) {
            return null;
        }
        line.values().removeIf(waiter -> context.steadyUs() > waiter.untilUs);
        passedBy.keySet().retainAll(line.keySet());
        Waiter before = line.get(Claimant.of(branch));
        long sinceUs = before == null ? context.steadyUs() : before.sinceUs;
        Rank rank = before == null ? branch.rank : before.rank;
        for (Effect effect : effects) {
            DeviceSpec device = context.plan().devices().get(effect.bag());
            if (device == null) {
                continue;
            }
            Waiter waiter = new Waiter(
                    branch.txn,
                    effect.bag(),
                    DeviceLines.point(device, effect),
                    branch.urgency,
                    rank,
                    sinceUs,
                    context.steadyUs() + PLACE_IN_LINE_US);
            if (isPromised(device, waiter)
                    || (effect instanceof Effect.Later && (isBehindAnother(waiter) || givesWay(branch.txn, waiter)))) {
                line.put(Claimant.of(branch), waiter);
                return effect.bag();
            }
        }

        return null;
    }

    /** Keeps the place of a branch whose turn has come, but which has first to meet a device that listens only in its windows. */
    void keepPlace(Branch branch) {
        line.computeIfPresent(
                Claimant.of(branch), (any, waiter) -> waiter.until(context.steadyUs() + PLACE_IN_LINE_US));
    }

    /** No sooner: a transaction binds in steps, and getting through one must not cost it its place. */
    void committed(Branch branch) {
        leave(Claimant.of(branch));
    }

    /** An attempt that had its turn from the start hands no place on, so a rule that cannot commit does not keep one for ever. */
    void ended(TxnId txn, boolean triesAgain) {
        for (Map.Entry<Claimant, Waiter> place : List.copyOf(line.entrySet())) {
            if (place.getValue().txn.equals(txn) && triesAgain) {
                line.put(place.getKey(), place.getValue().until(context.steadyUs() + PLACE_BETWEEN_ATTEMPTS_US));
            } else if (place.getValue().txn.equals(txn)) {
                leave(place.getKey());
            }
        }
    }

    private void leave(Claimant claimant) {
        Waiter waiter = line.remove(claimant);
        if (waiter != null) {
            context.wakeups().signal(waiter.bag);
        }
    }

    private boolean isPromised(DeviceSpec device, Waiter waiter) {
        return context.state().staged().on(waiter.bag).stream()
                .filter(part -> !passes(waiter, part.getUrgency()) && isKept(part))
                .flatMap(part -> part.getOpsList().stream())
                .anyMatch(op -> DeviceLines.point(device, Ops.effect(op, context.plan())) == waiter.point);
    }

    private boolean isKept(StagedPart part) {
        return !part.hasCommittedSteadyUs() || context.steadyUs() - part.getCommittedSteadyUs() < KEPT_US;
    }

    private boolean isBehindAnother(Waiter waiter) {
        return line.values().stream()
                .filter(ahead -> ahead.rank.isBefore(waiter.rank))
                .anyMatch(ahead -> ahead.sharesPoint(waiter) && !passes(waiter, ahead.urgency));
    }

    /**
     * Whether a waiter that could pass the others lets them go first. Otherwise a safety rule that fires without pause
     * would keep its point from them for ever.
     */
    private boolean givesWay(TxnId txn, Waiter waiter) {
        boolean passedBefore = false;
        for (Map.Entry<Claimant, Waiter> other : line.entrySet()) {
            if (other.getValue().sharesPoint(waiter) && passes(waiter, other.getValue().urgency)) {
                passedBefore |=
                        !passedBy.computeIfAbsent(other.getKey(), first -> txn).equals(txn);
            }
        }
        return passedBefore && context.steadyUs() - waiter.sinceUs < SAFETY_GIVES_WAY_US;
    }

    private static boolean passes(Waiter waiter, Urgency other) {
        return waiter.urgency == Urgency.SAFETY && other != Urgency.SAFETY;
    }
}
