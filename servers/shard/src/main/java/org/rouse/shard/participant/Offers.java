package org.rouse.shard.participant;

import java.util.HashMap;
import java.util.Map;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Offer;
import org.rouse.messages.proto.PartId;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Vote;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.leading.Tenure;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Numbered;
import org.rouse.shard.state.DeviceState;
import org.rouse.tuples.DeviceTupleIds;

/**
 * Votes that need no prepare: they come with the report which sets a rule off, or answer a wake call.
 *
 * <pre>
 * offered --in the same turn, a part with that number wants just what was locked--> that part's vote
 * offered --the number went to a part that wants something else--> replaced by that part's prepare
 * offered --otherwise--> the number is spent in the log, and released
 * ready --the gateway finds that it covers its number's first prepare--> that part's vote
 * ready --no part has its number--> the number is spent in the log, and released
 * </pre>
 *
 * <p>A number serves one part, so an offer serves at most one transaction, and from then on it is a vote like any other.
 */
final class Offers {
    /** An older one would soon have to be asked for again. */
    private static final long OLDEST_MS = 1_000;
    /** A device cannot lock further ahead of what it has been told. */
    private static final int FURTHEST_AHEAD = 256;

    private final Tenure tenure;
    private final Holds holds;

    private final Ballots ballots;
    private final Map<Key, Offer> thisTurn = new HashMap<>();

    private record Key(String device, long number) {}

    Offers(Tenure tenure, Holds holds, Ballots ballots) {
        this.tenure = tenure;
        this.holds = holds;

        this.ballots = ballots;
    }

    void offered(DeviceSpec device, Offer offer) {
        Key key = new Key(device.getName(), offer.getNumber());
        Hold hold = holds.numbered(key.device, key.number);
        boolean withReport = offer.getKind() == Offer.Kind.WITH_REPORT;
        if (hold != null) {
            // A lapsed "ready" may have overtaken the one that would be counted, so it needs none before it.
            if (!offer.hasAgeMs() && (hold.offer != null || !withReport)) {
                ballots.offerLapsed(hold);
            } else if (offer.getKind() == Offer.Kind.COVERS && hold.asked == 0 && hold.awaitsVote()) {
                hold.offer = offer;
                ballots.vote(
                        device,
                        Vote.newBuilder()
                                .setNumber(key.number)
                                .setSample(offer.getSample())
                                .build());
            }
        } else if (key.number > holds.nextNumber(key.device) + FURTHEST_AHEAD) {
            ballots.showsMoreThanTheLog(device);
        } else {
            if (withReport && key.number >= holds.nextNumber(key.device)) {
                thisTurn.put(key, offer);
            }
            tenure.agenda().atEnd(() -> declineIfUnused(device, key));
        }
    }

    /** Takes an offer as the hold's vote, if there is one for exactly its part. */
    boolean voteFor(DeviceSpec device, Hold hold) {
        Offer offer = thisTurn.get(new Key(hold.bag, hold.number));
        if (offer == null
                || !offer.hasAgeMs()
                || hold.effects.size() != 1
                || hold.effects.get(0) instanceof Effect.Absent) {
            return false;
        }
        Effect effect = hold.effects.get(0);
        DeviceState state = tenure.state().device(hold.bag);
        boolean isEvent = device.getPoints(DeviceLines.point(device, effect)).getRole() == PointSpec.Role.EVENT;
        if (DeviceLines.entry(effect).id() != DeviceTupleIds.sampled(state.incarnation(), offer.getSample())
                || (isEvent
                        ? !(effect instanceof Effect.Take)
                        : offer.getAgeMs() > OLDEST_MS || state.loggedSample() != offer.getSample())) {
            return false;
        }
        hold.offer = offer;
        hold.asked = 0;
        hold.answered = 0;
        tenure.trace().called(hold.branch.txn, hold.bag, hold.number);
        tenure.trace().voted(hold.bag, hold.number, true);
        return true;
    }

    private void declineIfUnused(DeviceSpec device, Key key) {
        thisTurn.remove(key);
        if (holds.numbered(key.device, key.number) != null
                || !tenure.plan().devices().containsKey(key.device)) {
            return;
        }
        if (key.number >= tenure.state().device(key.device).nextNumber()) {
            tenure.log()
                    .record(Fact.newBuilder()
                            .setNumbered(Numbered.newBuilder()
                                    .addParts(PartId.newBuilder()
                                            .setDevice(key.device)
                                            .setNumber(key.number))));
        }
        ballots.tellOutcome(device, key.number);
    }
}
