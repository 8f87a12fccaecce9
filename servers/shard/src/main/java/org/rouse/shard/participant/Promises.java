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
import org.rouse.shard.leading.Rank;
import org.rouse.shard.leading.Tenure;
import org.rouse.shard.state.Ops;

/**
 * Keeps a device's point, for a while, for a part that waits after {@code then}.
 *
 * <p>Those who find it kept hold nothing and so lose their rank. They form a line instead, by the rank that they came
 * with, which a rule keeps from one attempt to the next. Nobody behind them may
 * promise the point again, or a busy rule with {@code then} would keep it for ever. Only a {@code safety} transaction
 * passes a promise or a line of lower priority. One that finds somebody who has been passed before gives them a moment.
 */
final class Promises {
    /** With the time to look again, this stays inside the 30 s that bound a lock. */
    private static final long KEPT_US = 25_000_000;
    /** A waiting transaction looks again at least once a second. One of another shard may end unheard. */
    private static final long PLACE_IN_LINE_US = 1_200_000;

    /** Long enough for a round over a poor path. */
    private static final long SAFETY_GIVES_WAY_US = 500_000;

    private final Tenure tenure;
    private final Map<TxnId, Waiter> line = new LinkedHashMap<>();

    /** The safety transaction that first passed each waiter. */
    private final Map<TxnId, TxnId> passedBy = new HashMap<>();

    private record Waiter(String bag, int point, Urgency urgency, Rank rank, long sinceUs, long seenUs) {
        boolean sharesPoint(Waiter other) {
            return bag.equals(other.bag) && point == other.point;
        }
    }

    Promises(Tenure tenure) {
        this.tenure = tenure;
    }

    @Nullable
    String firstBagKeptFrom(Branch branch, List<Effect> effects) {
        if (branch.request.getFollowUp()
                || (line.isEmpty() && tenure.state().staged().transactions().isEmpty())) {
            return null;
        }
        line.values().removeIf(waiter -> tenure.steadyUs() - waiter.seenUs > PLACE_IN_LINE_US);
        passedBy.keySet().retainAll(line.keySet());
        Waiter before = line.get(branch.txn);
        long sinceUs = before == null ? tenure.steadyUs() : before.sinceUs;
        Rank rank = before == null ? branch.rank : before.rank;
        for (Effect effect : effects) {
            DeviceSpec device = tenure.plan().devices().get(effect.bag());
            if (device == null) {
                continue;
            }
            Waiter waiter = new Waiter(
                    effect.bag(), DeviceLines.point(device, effect), branch.urgency, rank, sinceUs, tenure.steadyUs());
            if (isPromised(device, waiter)
                    || (effect instanceof Effect.Later && (isBehindAnother(waiter) || givesWay(branch.txn, waiter)))) {
                line.put(branch.txn, waiter);
                return effect.bag();
            }
        }

        return null;
    }

    /** Its turn has come, but it has first to meet a device that listens only in its windows. */
    void keepPlace(TxnId txn) {
        line.computeIfPresent(
                txn,
                (any, waiter) -> new Waiter(
                        waiter.bag, waiter.point, waiter.urgency, waiter.rank, waiter.sinceUs, tenure.steadyUs()));
    }

    /** Only once it has ended: a transaction binds in steps, and getting through one must not cost it its place. */
    void leave(TxnId txn) {
        Waiter waiter = line.remove(txn);
        if (waiter != null) {
            tenure.wakeups().signal(waiter.bag);
        }
    }

    private boolean isPromised(DeviceSpec device, Waiter waiter) {
        return tenure.state().staged().on(waiter.bag).stream()
                .filter(part ->
                        !passes(waiter, part.getUrgency()) && tenure.steadyUs() - part.getSinceSteadyUs() < KEPT_US)
                .flatMap(part -> part.getOpsList().stream())
                .anyMatch(op -> DeviceLines.point(device, Ops.effect(op, tenure.plan())) == waiter.point);
    }

    private boolean isBehindAnother(Waiter waiter) {
        return line.values().stream()
                .filter(ahead -> ahead.rank.isBefore(waiter.rank))
                .anyMatch(ahead -> ahead.sharesPoint(waiter) && !passes(waiter, ahead.urgency));
    }

    /** Or a safety rule that fires without pause would keep its point from all others for ever. */
    private boolean givesWay(TxnId txn, Waiter waiter) {
        boolean passedBefore = false;
        for (Map.Entry<TxnId, Waiter> other : line.entrySet()) {
            if (other.getValue().sharesPoint(waiter) && passes(waiter, other.getValue().urgency)) {
                passedBefore |=
                        !passedBy.computeIfAbsent(other.getKey(), first -> txn).equals(txn);
            }
        }
        return passedBefore && tenure.steadyUs() - waiter.sinceUs < SAFETY_GIVES_WAY_US;
    }

    private static boolean passes(Waiter waiter, Urgency other) {
        return waiter.urgency == Urgency.SAFETY && other != Urgency.SAFETY;
    }
}
