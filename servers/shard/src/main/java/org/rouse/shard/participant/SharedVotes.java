package org.rouse.shard.participant;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.tuples.Entry;

/**
 * Lets one lock of a sensor serve all who read it, and ends the parts that serve nobody any more.
 *
 * <p>A reader joins a part that is open and whose lock implies its own lines. A part closes as soon as a sample breaks it
 * or its device withdraws, so nobody joins after that. The lock of a sensor that is read often is kept between its readers.
 */
final class SharedVotes {
    /** No reader joins a lock that it could keep for longer, which leaves half of the 30 s for a release to get through. */
    private static final long LONGEST_LOCK_US = 15_000_000;

    /** Readers with the longest deadline share a lock only if they come together. */
    private static final long TOGETHER_US = 1_000_000;

    /** A device remembers each number from its lowest lock up, and has room for only so many. */
    private static final int MOST_NUMBERS_AHEAD = 16;

    /** Beyond so many locks on one sensor, the next is of the very reading, which serves any pattern. */
    private static final int MOST_PATTERNS = 3;

    private static final int READS_THAT_MAKE_IT_BUSY = 3;
    private static final long BUSY_GAP_US = 1_500_000;

    /** A round that has let go is followed by the next within a trip to its home. */
    private static final long KEPT_FOR_A_RETRY_US = 20_000;

    /** The releases of many sensors would fill the wake channel while an actuator waits to be told its commit. */
    private static final long COMMITS_GO_FIRST_US = 150_000;

    private final LeaderContext context;
    private final BagClaims claims;
    private final DeviceOrders orders;
    private final Map<String, Demand> demands = new HashMap<>();

    /** The reads of one sensor that have followed each other closely, with no sample between. */
    private static final class Demand {
        long sample;
        long lastUs;
        int reads;
    }

    SharedVotes(LeaderContext context, BagClaims claims, DeviceOrders orders) {
        this.context = context;
        this.claims = claims;
        this.orders = orders;
    }

    /** Counts a read, and says whether the sensor is busy. */
    boolean read(DeviceSpec sensor) {
        Demand demand = demands.computeIfAbsent(sensor.getName(), any -> new Demand());
        long sample = context.state().device(sensor.getName()).loggedSample();
        boolean follows = demand.sample == sample && context.steadyUs() - demand.lastUs <= BUSY_GAP_US;
        demand.reads = follows ? Math.min(demand.reads + 1, READS_THAT_MAKE_IT_BUSY) : 1;
        demand.sample = sample;
        demand.lastUs = context.steadyUs();
        return demand.reads == READS_THAT_MAKE_IT_BUSY && sensor.getOnDemand();
    }

    /** The newest part that the reader may join. An offer cannot be asked again under others, so it must be recent. */
    @Nullable
    NumberedPart find(BagClaim reader, long offeredSinceUs) {
        List<NumberedPart> parts = claims.parts(reader.bag);
        for (int index = parts.size() - 1; index >= 0; index--) {
            NumberedPart part = parts.get(index);
            long ageUs = context.steadyUs() - part.firstAskedUs;
            if (part.open
                    && (ageUs <= TOGETHER_US || ageUs + reader.branch.request.getLeftUs() <= LONGEST_LOCK_US)
                    && !(part.offered && part.vouchedUs() < offeredSinceUs)
                    && (part.hasVote() || part.urgency == Urgency.SAFETY || reader.branch.urgency != Urgency.SAFETY)
                    && claims.nextNumber(reader.bag) - part.number <= MOST_NUMBERS_AHEAD
                    && part.serves(reader)) {
                return part;
            }
        }
        return null;
    }

    /** What to lock for a reader that has found no part to join. */
    List<Effect> toLock(BagClaim reader, boolean exactly) {
        if (exactly) {
            return reader.effects.stream().map(NumberedPart::exact).toList();
        }
        List<NumberedPart> parts = claims.parts(reader.bag);
        if (parts.size() <= MOST_PATTERNS
                || parts.stream().filter(part -> part.open).count() <= MOST_PATTERNS) {
            return List.copyOf(reader.effects);
        }
        return reader.effects.stream().map(this::pinned).distinct().toList();
    }

    /** The claim needs its part no more. {@code mayRetry} is whether its transaction could soon be back. */
    void leave(BagClaim claim, boolean mayRetry) {
        NumberedPart part = requireNonNull(claim.part);
        part.served.remove(claim);
        claim.part = null;
        long forUs = part.open ? keptForUs(claim, part, mayRetry) : 0;
        if (!part.served.isEmpty() || forUs > 0) {
            context.trace().released(claim.bag, part.number);
        }
        part.endsUs = context.steadyUs() + forUs;
        if (forUs == 0) {
            endIfUnused(part);
        } else if (part.served.isEmpty()) {
            context.agenda().after(forUs, () -> {
                if (part.open && context.steadyUs() >= part.endsUs) {
                    endIfUnused(part);
                }
            });
        }
    }

    /** Nobody else may use its vote. */
    void close(NumberedPart part) {
        if (part.open) {
            part.open = false;
            endIfUnused(part);
        }
    }

    void followPlan() {
        demands.keySet().retainAll(context.plan().devices().keySet());
        claims.allParts().stream()
                .filter(part -> !part.device.equals(context.plan().devices().get(part.device.getName())))
                .forEach(this::close);
    }

    private static long keptForUs(BagClaim claim, NumberedPart part, boolean mayRetry) {
        if (part.kept || mayRetry) {
            return part.kept ? BUSY_GAP_US : KEPT_FOR_A_RETRY_US;
        }
        return claim.branch.claims.size() >= WideRounds.FEWEST_DEVICES ? COMMITS_GO_FIRST_US : 0;
    }

    private Effect pinned(Effect effect) {
        if (effect instanceof Effect.Read read) {
            Iterator<Entry> shown = context.state().shardBags().find(read.bag(), read.pattern());
            return shown.hasNext() ? NumberedPart.pin(read.bag(), shown.next()) : read;
        }
        return effect;
    }

    private void endIfUnused(NumberedPart part) {
        if (part.served.isEmpty()) {
            part.open = false;
            claims.remove(part);
            if (part.wasAsked()) {
                orders.release(part.device, part.number);
            } else if (part.taken && context.plan().devices().containsKey(part.device.getName())) {
                // Or the next round would reserve the number again, and the device might never find it free.
                orders.spend(part.device, part.number);
                orders.release(part.device, part.number);
            }
        }
    }
}
