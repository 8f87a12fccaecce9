package org.rouse.shard.participant;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PartId;
import org.rouse.shard.battery.BatteryAdmission;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Numbered;
import org.rouse.shard.state.Lists;

/**
 * Gets a branch the votes that it needs, and keeps those of sensors fresh.
 *
 * <p>Each vote has its own age. Only those that are about to grow too old are asked for again, and only once the branch
 * is close to its goal, so that a long round asks a sensor twice and not every second.
 */
final class VoteRequester {
    /**
     * A branch is close to its goal when no more than one in so many of its other devices have yet to vote. Sensors do not
     * count, since asking many of them again would keep the last first votes off the channel.
     */
    private static final int STRAGGLERS_ONE_IN = 20;

    /** How long asking again may take: this for the slowest path, and a share of the channel for each sensor. */
    private static final long ASKING_US = 400_000;

    private static final long ASKING_US_A_SENSOR = 1_000;

    /** A gateway takes these in no order, so with more at once the oldest vote could wait behind all the others. */
    private static final int MOST_ASKED_AGAIN_IN_A_CELL = 44;

    private final LeaderContext context;
    private final BagClaims claims;
    private final DeviceOrders orders;
    private final Offers offers;
    private final SharedVotes sharing;
    private final Reachability reach;
    private final VoteCounter voteCounter;

    VoteRequester(
            LeaderContext context,
            BagClaims claims,
            DeviceOrders orders,
            Offers offers,
            SharedVotes sharing,
            Reachability reach,
            VoteCounter voteCounter) {
        this.reach = reach;
        this.voteCounter = voteCounter;
        this.context = context;
        this.claims = claims;
        this.orders = orders;
        this.offers = offers;
        this.sharing = sharing;
    }

    /** Logs a number for each of these claims of one branch, and asks the devices whose votes are not at hand. */
    void ask(Branch branch, List<BagClaim> unasked) {
        ask(branch, unasked, branch.round == 1 && !branch.commands.isEmpty());
    }

    /**
     * @param steady expects that no reading will change. A value that goes to actuators is then locked as it is, which a
     *     sensor can answer at its call, where a pin takes a prepare. If the actuators are all in other shards, a wrong guess
     *     would cost their votes too.
     */
    private void ask(Branch branch, List<BagClaim> unasked, boolean steady) {
        if (unasked.isEmpty()) {
            return;
        }
        Numbered.Builder numbered = Numbered.newBuilder().setTxn(branch.txn);
        for (BagClaim claim : unasked) {
            NumberedPart part = claim.part != null ? claim.part : partFor(claim);
            numbered.addParts(PartId.newBuilder()
                    .setDevice(claim.bag)
                    .setNumber(part.number)
                    .setShared(part.wasAsked()));
        }
        context.log().record(Fact.newBuilder().setNumbered(numbered));
        for (BagClaim claim : unasked) {
            NumberedPart part = requireNonNull(claim.part);
            if (!part.wasAsked()) {
                askFirst(claim, part, steady);
            } else if (!part.offered && part.heldFor == null && isAging(part, branch, 1)) {
                askAgain(claim, part);
            }
        }
    }

    /** Whether the branch has every vote, and none is too old. If not, this asks again for those that need it by now. */
    boolean review(Branch branch) {
        int devices = 0;
        int missing = 0;
        int sensors = 0;
        for (BagClaim claim : branch.claims.values()) {
            devices += claim.needsAVote() ? 1 : 0;
            missing += !claim.needsAVote() || claim.hasVoted() ? 0 : 1;
            sensors += claim.senses ? 1 : 0;
        }
        if (missing == 0 && branch.isClear() && branch.voteAgeUs(context) <= branch.request.getOldestVoteUs()) {
            return true;
        }
        if (sensors > 0
                && missing <= (devices - sensors) / STRAGGLERS_ONE_IN
                && branch.predecessors.stream().allMatch(Branch::hasHeardAllDevices)) {
            return refresh(branch, sensors) && review(branch);
        }
        return false;
    }

    /** Gives readers other parts in place of the ones that they have. Their transactions' other votes stand. */
    void move(Branch branch, List<BagClaim> readers) {
        for (BagClaim reader : readers) {
            NumberedPart left = requireNonNull(reader.part);
            if (reader.paid && left.hasAnswered() && left.served.size() == 1) {
                reader.earlierPartsUc +=
                        BatteryAdmission.partUc(context.steadyUs() - left.firstAskedUs, left.awakeTime(branch));
            }
            reader.movedOnANewReading = reader.wasOutrun();
            sharing.leave(reader, false);
        }
        branch.state = branch.state.changed();
        ask(branch, readers, false);
    }

    /** Asks again for the votes that are growing old. Returns true if a reader has moved, perhaps to a part whose vote is in. */
    private boolean refresh(Branch branch, int sensors) {
        List<BagClaim> moving = new ArrayList<>(0);
        Map<String, Integer> asked = new HashMap<>();
        List<BagClaim> aging = new ArrayList<>(0);
        for (BagClaim claim : branch.claims.values()) {
            if (claim.senses && claim.awaitsVote()) {
                asked.merge(requireNonNull(claim.device).getCell(), 1, Integer::sum);
            } else if (claim.senses && claim.part != null && isAging(claim.part, branch, sensors)) {
                aging.add(claim);
            }
        }
        aging.sort(Comparator.comparingLong(claim -> requireNonNull(claim.part).vouchedUs()));
        for (BagClaim claim : aging) {
            NumberedPart part = requireNonNull(claim.part);
            if (asked.merge(part.device.getCell(), 1, Integer::sum) <= MOST_ASKED_AGAIN_IN_A_CELL) {
                if (part.offered && part.served.size() > 1) {
                    sharing.close(part);
                    moving.add(claim);
                } else {
                    askAgain(claim, part);
                }
            }
        }
        if (!moving.isEmpty()) {
            move(branch, moving);
        }
        return !moving.isEmpty();
    }

    private NumberedPart partFor(BagClaim reader) {
        DeviceSpec sensor = requireNonNull(reader.device);
        boolean busy = sharing.read(sensor);
        long number = claims.nextNumber(reader.bag);
        boolean offered = offers.wouldServe(reader, number);
        NumberedPart part = offered ? null : sharing.find(reader, agingSinceUs(reader.branch, 1));
        if (part == null) {
            part = claims.newPart(sensor, number);
            part.open = true;
            part.kept = busy && !offered && !reader.pins();
        }
        claims.serve(reader, part);
        return part;
    }

    private void askFirst(BagClaim claim, NumberedPart part, boolean steady) {
        part.firstAskedUs = context.steadyUs();
        claim.paid = true;
        part.urgency = claim.branch.urgency;
        if (!offers.voteFor(claim, part)) {
            part.effects = claim.reader ? sharing.toLock(claim, steady && claim.pins()) : claim.toVoteOn();
            send(claim, part);
        }
    }

    /** A prepare takes the place of an offer, which locked the very reading, and locks only what its one claim needs. */
    private void askAgain(BagClaim claim, NumberedPart part) {
        if (part.offered && !part.ready && part.served.size() == 1) {
            part.effects = claim.toVoteOn();
        }
        send(claim, part);
    }

    private void send(BagClaim claim, NumberedPart part) {
        part.effort = DeviceOrders.effort(claim.branch);
        part.pins = Lists.any(part.served, BagClaim::pins) && !part.locksTheVeryReadings();
        part.asked(context.steadyUs());
        context.trace().called(claim.branch.txn, claim.bag, part.number);
        if (reach.joinsBy(claim.branch, part.device, claim.effects)) {
            voteCounter.waive(part);
        } else {
            orders.ask(part);
        }
    }

    private boolean isAging(NumberedPart part, Branch branch, int sensors) {
        return part.hasVote()
                && !part.awaitsAnswer()
                && !part.drifted
                && context.steadyUs() - part.voteAgeUs(context) < agingSinceUs(branch, sensors);
    }

    /** A vote from before this time would be too old by the time that others had been asked again. */
    private long agingSinceUs(Branch branch, int sensors) {
        long oldestUs = branch.request.getOldestVoteUs();
        return context.steadyUs() - oldestUs + Math.min(oldestUs / 2, ASKING_US + sensors * ASKING_US_A_SENSOR);
    }
}
