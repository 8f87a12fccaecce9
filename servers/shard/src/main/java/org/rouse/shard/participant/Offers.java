package org.rouse.shard.participant;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rouse.messages.CellAddress;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Offer;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.Ops;
import org.rouse.tuples.DeviceTupleIds;

/**
 * Votes that need no prepare: they come with the report which sets a rule off, or answer a wake call.
 *
 * <pre>
 * offered --a part with that number wants just what was locked--> that part's vote
 * offered --the number went to a part that wants something else--> replaced by that part's prepare
 * offered --nobody binds the device's lines, and no other shard is about to--> the number is spent in the log, and released
 * ready --the gateway finds that it covers its number's first prepare--> that part's vote
 * ready --no part has its number--> the number is spent in the log, and released
 * </pre>
 *
 * <p>A number has one part, so from then on an offer is a vote like any other.
 */
final class Offers {
    /** An older one would soon have to be asked for again. */
    private static final long OLDEST_US = 1_000_000;

    private static final long LOOK_AGAIN_US = 20_000;

    /** A rule of another building asks for its reading or event after a trip there and back, and a commit at each end. */
    private static final long ASKED_FROM_ABROAD_US = 30_000;

    /** A device cannot lock further ahead of what it has been told. */
    private static final int FURTHEST_AHEAD = 256;

    private final LeaderContext context;
    private final BagClaims claims;
    private final DeviceOrders orders;
    private final VoteCounter voteCounter;
    private final Map<Key, Unused> unused = new HashMap<>();

    /** The unused offers whose firings wait for their turns in a cell. */
    private final Set<Key> awaitingTurns = new HashSet<>();

    private record Key(String device, long number) {}

    /** The offer's age includes its batch's whole way to this leader, so {@code vouchedUs} allows only for a clock that stood still. */
    private record Unused(Offer offer, int incarnation, long heardUs, long vouchedUs) {}

    Offers(LeaderContext context, BagClaims claims, DeviceOrders orders, VoteCounter voteCounter) {
        this.orders = orders;
        this.context = context;
        this.claims = claims;
        this.voteCounter = voteCounter;
    }

    void offered(DeviceSpec device, Offer offer) {
        Key key = new Key(device.getName(), offer.getNumber());
        NumberedPart part = claims.numbered(key.device, key.number);
        boolean withReport = offer.getKind() == Offer.Kind.WITH_REPORT;
        if (part != null && (part.wasAsked() || !withReport)) {
            // A lapsed "ready" may have overtaken the one that would be counted, so it needs none before it.
            if (!offer.hasAgeMs() && (part.offered || !withReport)) {
                voteCounter.offerLapsed(part);
            } else if (offer.getKind() == Offer.Kind.COVERS && part.ask() == 0 && part.awaitsAnswer()) {
                voteCounter.covered(part, offer);
            }
        } else if (key.number > claims.nextNumber(key.device) + FURTHEST_AHEAD || voteCounter.isAhead(device)) {
            // To spend the number would hide what the log has lost.
            voteCounter.showsMoreThanTheLog(device);
        } else if (withReport && (part != null || key.number >= claims.nextNumber(key.device))) {
            keep(device, key, offer);
        } else {
            context.agenda().atEnd(() -> declineIfUnused(device, key));
        }
    }

    /** Whether there is an offer under this number for exactly the claim's part. */
    boolean wouldServe(BagClaim claim, long number) {
        Unused found = unused.isEmpty() ? null : unused.get(new Key(claim.bag, number));
        if (found == null
                || !found.offer.hasAgeMs()
                || claim.effects.size() != 1
                || claim.effects.get(0) instanceof Effect.Absent) {
            return false;
        }
        Effect effect = claim.effects.get(0);
        DeviceState state = context.state().device(claim.bag);
        long sample = found.offer.getSample();
        if (Ops.entry(effect).id() != DeviceTupleIds.sampled(found.incarnation, sample)
                || found.incarnation != state.incarnation()) {
            return false;
        }
        long ageUs = context.steadyUs() - found.heardUs + found.offer.getAgeMs() * 1000;
        return claim.senses
                ? ageUs <= OLDEST_US && state.loggedSample() == sample
                : effect instanceof Effect.Take take && outlastsADelay(state, take, found.offer);
    }

    /** The event may be older than its date by as much as its offer is old. If it may then have expired, its device is asked. */
    private boolean outlastsADelay(DeviceState state, Effect.Take event, Offer offer) {
        Long expiresUs = state.expiries().get(event.entry().id());
        return expiresUs == null || expiresUs - context.steadyUs() > offer.getAgeMs() * 1000;
    }

    /** Takes such an offer as the part's vote. */
    boolean voteFor(BagClaim claim, NumberedPart part) {
        if (!wouldServe(claim, part.number)) {
            return false;
        }
        Effect effect = claim.effects.get(0);
        part.effects = List.of(claim.senses ? NumberedPart.pin(claim.bag, Ops.entry(effect)) : effect);
        part.offered = true;
        part.vouched(requireNonNull(unused.get(new Key(claim.bag, part.number))).vouchedUs);

        context.trace().called(claim.branch.txn, claim.bag, part.number);
        context.trace().voted(claim.bag, part.number, true);
        return true;
    }

    void keepAWhile(List<String> devices) {
        unused.keySet().stream().filter(key -> devices.contains(key.device)).forEach(awaitingTurns::add);
    }

    /** The devices' names are about to mean other units, or none. */
    void decline(Set<String> devices) {
        for (Key key : List.copyOf(unused.keySet())) {
            DeviceSpec device = context.plan().devices().get(key.device);
            if (device != null && devices.contains(key.device)) {
                unused.remove(key);
                declineIfUnused(device, key);
            }
        }
    }

    private void keep(DeviceSpec device, Key key, Offer offer) {
        long nowUs = context.steadyUs();
        Unused earlier = unused.get(key);
        if (earlier == null || earlier.offer.hasAgeMs()) {
            long vouchedUs =
                    nowUs - offer.getAgeMs() * 1000 - context.suspendDetector().unseenWaitUs();
            unused.put(key, new Unused(offer, context.state().device(key.device).incarnation(), nowUs, vouchedUs));
        }
        if (earlier == null) {
            context.agenda().atEnd(() -> keepWhileWanted(device, key, nowUs));
        }
    }

    /** A firing whose other lines lie in another shard asks for its votes a trip later. */
    private void keepWhileWanted(DeviceSpec device, Key key, long heardUs) {
        NumberedPart part = claims.numbered(key.device, key.number);
        long keptUs = context.steadyUs() - heardUs;
        if ((part == null || !part.wasAsked()) && keptUs < OLDEST_US && mayBeWanted(key, keptUs)) {
            context.agenda().after(LOOK_AGAIN_US, () -> keepWhileWanted(device, key, heardUs));
        } else {
            unused.remove(key);
            awaitingTurns.remove(key);
            declineIfUnused(device, key);
        }
    }

    private boolean mayBeWanted(Key key, long keptUs) {
        boolean followed = context.plan().exported().contains(key.device);
        return awaitingTurns.contains(key)
                || (followed
                        && keptUs
                                < ASKED_FROM_ABROAD_US + 3 * context.leaderLag().worstUs())
                || claims.allOn(key.device).stream().anyMatch(claim -> !claim.sealed && wouldServe(claim, key.number));
    }

    private void declineIfUnused(DeviceSpec device, Key key) {
        if (claims.numbered(key.device, key.number) != null || !isStillAt(device)) {
            return;
        }
        orders.spend(device, key.number);
        if (context.state().device(key.device).pending().containsKey(key.number)) {
            voteCounter.tellOutcome(device, key.number);
        } else {
            orders.decline(device, key.number);
        }
    }

    /** Otherwise the unit repeats its offer, under whatever name it now has. */
    private boolean isStillAt(DeviceSpec device) {
        DeviceSpec now = context.plan().devices().get(device.getName());
        return now != null && CellAddress.of(now).equals(CellAddress.of(device));
    }
}
