package org.rouse.shard.participant;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.leading.Rank;
import org.rouse.shard.state.Ops;

/**
 * The lines for points that are kept for a command which waits after {@code then}.
 *
 * <p>Those who find one kept hold nothing and so lose their rank. They form a line instead, by the rank that they came
 * with. A rule keeps its place from one attempt to the next. Nobody behind them may
 * promise the point again, or a busy rule with {@code then} would keep it for ever. Only a {@code safety} transaction
 * passes a promise or a line of lower priority. One that finds somebody who has been passed before gives them a moment.
 */
final class PointReservations {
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
    private record Waiter(TxnId txn, String bag, String point, Urgency urgency, Rank rank, long sinceUs, long untilUs) {
        Waiter until(long laterUs) {
            return new Waiter(txn, bag, point, urgency, rank, sinceUs, laterUs);
        }

        boolean sharesPoint(Waiter other) {
            return bag.equals(other.bag) && point.equals(other.point);
        }
    }

    PointReservations(LeaderContext context) {
        this.context = context;
    }

    /** Puts the branch in line for a point that the judge has found kept. */
    void queue(Branch branch, Effect effect) {
        line.put(Claimant.of(branch), waiter(branch, effect));
    }

    /** The first device to which the effects would promise a command out of turn, or null. The branch is then in line for it. */
    @Nullable
    String firstQueuedFor(Branch branch, List<Effect> effects) {
        for (Effect effect : line.isEmpty() || branch.kind.finishesACommit() ? List.<Effect>of() : effects) {
            if (effect instanceof Effect.Later && context.plan().devices().containsKey(effect.bag())) {
                Waiter waiter = waiter(branch, effect);
                if (isBehindAnother(waiter) || givesWay(branch.txn, waiter)) {
                    line.put(Claimant.of(branch), waiter);
                    return effect.bag();
                }
            }
        }
        return null;
    }

    private Waiter waiter(Branch branch, Effect effect) {
        line.values().removeIf(waiter -> context.steadyUs() > waiter.untilUs);
        passedBy.keySet().retainAll(line.keySet());
        Waiter before = line.get(Claimant.of(branch));
        return new Waiter(
                branch.txn,
                effect.bag(),
                Ops.point(effect),
                branch.urgency,
                before == null ? branch.rank : before.rank,
                before == null ? context.steadyUs() : before.sinceUs,
                context.steadyUs() + PLACE_IN_LINE_US);
    }

    /** Keeps the place of a branch whose turn has come, but which has first to meet a device that listens only in its windows. */
    void keepPlace(Branch branch) {
        line.computeIfPresent(
                Claimant.of(branch),
                (any, waiter) -> context.steadyUs() > waiter.untilUs
                        ? null
                        : waiter.until(context.steadyUs() + PLACE_IN_LINE_US));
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
