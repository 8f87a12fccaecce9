package org.rouse.shard.participant;

import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Offer;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.Vote;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.PendingPart;
import org.rouse.shard.proto.Progress;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.Ops;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;

/**
 * Counts devices' votes, and voids them when the room changes.
 *
 * <p>An {@code ok} counts only once the log has every sample that the device took before it. A brief break in a match
 * is therefore always seen before the decision, which is what keeps a quick true-false-true from firing twice or never.
 */
final class VoteCounter {

    private static final int MOST_LATER_READINGS = 256;
    private static final String WITHDREW = "the device withdrew its vote";

    private final LeaderContext context;
    private final BagClaims claims;
    private final DeviceOrders orders;
    private final Cells cells;
    private final SharedVotes sharing;
    private final SignsOfLife signs;
    private final Listener listener;

    /** Hears what becomes of the claims that wait for votes. */
    interface Listener {
        void voted(BagClaim claim);

        /** The reader's lines may well still fit, but its part no longer vouches for them. */
        void needsAnotherPart(BagClaim reader);

        void stop(Branch branch, Progress why);

        /** Whether or not any claim waits for the device. */
        void read(String device, Entry reading);
    }

    VoteCounter(
            LeaderContext context,
            BagClaims claims,
            DeviceOrders orders,
            Cells cells,
            SharedVotes sharing,
            SignsOfLife signs,
            Listener listener) {
        this.signs = signs;
        this.cells = cells;
        this.context = context;
        this.claims = claims;
        this.orders = orders;
        this.sharing = sharing;
        this.listener = listener;
    }

    void vote(DeviceSpec device, Vote vote) {
        DeviceState state = context.state().device(device.getName());
        NumberedPart part = claims.numbered(device.getName(), vote.getNumber());
        if (vote.getNumber() == 0 && vote.getAnswer() == Vote.Answer.BUDGET) {
            // It is the answer to a probe: the device cannot afford a meeting.
            context.batteryAdmission().spent(device);
            context.wakeups().signal(device.getName());
        } else if (vote.getNumber() >= state.nextNumber()) {
            showsMoreThanTheLog(device);
        } else if (part != null) {
            if (!signs.isAnsweredBy(part, vote)) {
                count(part, vote, vote.getSample() <= state.loggedSample());
            }
        } else {
            tellOutcome(device, vote.getNumber());
        }
    }

    /** A lock that the device took at a wake call answers the part's first ask. It may be older than that ask. */
    void covered(NumberedPart part, Offer offer) {
        if (!part.offered) {
            part.offered = true;
            part.ready = true;
            part.askedUs += ((part.resent ? 0 : offer.getWaitedMs()) - offer.getAgeMs()) * 1000;
        }
        vote(
                part.device,
                Vote.newBuilder()
                        .setNumber(part.number)
                        .setSample(offer.getSample())
                        .build());
    }

    /** Counts an {@code ok} for a part that the device's snapshot will carry, once the log has the part's number. */
    void waive(NumberedPart part) {
        part.waived = true;
        Vote vote = Vote.newBuilder().setNumber(part.number).setAsk(part.ask()).build();
        context.log().afterCommit(() -> context.agenda().soon(() -> vote(part.device, vote)));
    }

    /** Tells the device the outcome of a number that the log has given out and no branch holds. */
    void tellOutcome(DeviceSpec device, long number) {
        PendingPart pending = context.state().device(device.getName()).pending().get(number);
        if (pending != null) {
            orders.commitAgain(device, pending);
        } else {
            orders.release(device, number);
        }
    }

    boolean isAhead(DeviceSpec device) {
        return cells.isAhead(device.getName());
    }

    void joined(DeviceSpec device) {
        cells.joined(device.getName());
    }

    void showsMoreThanTheLog(DeviceSpec device) {
        cells.showsMoreThanTheLog(device);
    }

    /** A summary has been logged in place of the samples from {@code first} to {@code last}. */
    void skipped(String device, long first, long last) {
        claims.parts(device).forEach(part -> part.skipped(first, last));
    }

    /** A sample has been logged. {@code reading} is its tuple, if it has one, and {@code skipped} are the extremes of its summary. */
    void sampled(DeviceSpec device, @Nullable Entry reading, List<Entry> skipped) {
        if (reading != null) {
            listener.read(device.getName(), reading);
        }
        if (claims.allOn(device.getName()).isEmpty()
                && claims.parts(device.getName()).isEmpty()) {
            return;
        }
        if (reading != null) {
            read(device.getName(), reading, skipped);
        }
        for (NumberedPart part : List.copyOf(claims.parts(device.getName()))) {
            if (part.earlyVote != null) {
                vote(device, part.earlyVote);
            }
        }
    }

    void expired(String device, long id) {
        for (BagClaim claim : claims.allOn(device)) {
            if (claim.effects.stream()
                    .anyMatch(effect -> !(effect instanceof Effect.Absent)
                            && Ops.entry(effect).id() == id)) {
                withdraw(claim, "the event expired before the decision");
            }
        }
    }

    /** The offer locked the very value, so the lines may well still fit. If they do not, the sample says so. */
    void offerLapsed(NumberedPart part) {
        voidVote(
                part,
                claim ->
                        claim.reader ? null : claim.branch.stop(Progress.Status.LOST, Reason.NOK, claim.bag, WITHDREW));
    }

    /** A request to join is itself the vote of a waived part. */
    void wiped(DeviceSpec device) {
        Lists.only(List.copyOf(claims.parts(device.getName())), part -> !part.waived)
                .forEach(sharing::close);
        Lists.only(claims.allOn(device.getName()), claim -> claim.part == null || !claim.part.waived)
                .forEach(claim -> withdraw(claim, "the device lost its memory"));
    }

    /** Frees the others that wait with it: they should not spend their batteries, nor keep a hot tuple, on its account. */
    void silent(DeviceSpec device) {
        for (NumberedPart part : List.copyOf(claims.parts(device.getName()))) {
            if (part.awaitsAnswer()) {
                voidVote(
                        part,
                        claim -> claim.branch.stop(
                                Progress.Status.LOST, Reason.UNREACHABLE, claim.bag, "the device does not answer"));
            }
        }
    }

    /** A new gateway session must be asked again for what is still wanted. */
    void sessionOpened(DeviceSpec device) {
        for (NumberedPart part : List.copyOf(claims.parts(device.getName()))) {
            if (part.served.stream().allMatch(claim -> claim.branch.end != null)) {
                sharing.close(part);
            } else if (part.wasAsked() && !part.offered) {
                part.resent = true;
                orders.prepareOnceLogged(part);
            }
        }
    }

    private void count(NumberedPart part, Vote vote, boolean caughtUp) {
        switch (vote.getAnswer()) {
            case OK -> {
                if (part.awaitsAnswer() && vote.getAsk() >= part.ask()) {
                    part.earlyVote = caughtUp ? null : vote;
                    if (caughtUp && !part.hasVote() && part.mayHaveSkipped(vote.getSample())) {
                        askAfresh(part);
                    } else if (caughtUp) {
                        accept(part, vote);
                    }
                }
            }
            case NOK -> {
                part.foundNoFit |= caughtUp;
                Progress.Status status = caughtUp ? Progress.Status.FAILED : Progress.Status.UNMET;
                voidVote(
                        part,
                        claim -> claim.branch.stop(status, Reason.NOK, claim.bag, "the device's bag does not fit"));
            }
            case BUDGET -> {
                context.batteryAdmission().spent(part.device);
                voidVote(
                        part,
                        claim -> claim.branch.failed(
                                Reason.BUDGET, claim.bag, "the device has spent its battery allowance"));
            }
            case WITHDRAWN ->
                voidVote(
                        part,
                        claim -> locksMoreThan(part, claim)
                                ? null
                                : claim.branch.failed(Reason.NOK, claim.bag, WITHDREW));
            default ->
                voidVote(
                        part,
                        claim -> claim.branch.failed(
                                Reason.NOK, claim.bag, "the device is full, faulty or in manual override"));
        }
    }

    /** The device has voted on a reading whose value the log will never have, so no commit could name it. */
    private void askAfresh(NumberedPart part) {
        // A reader may move to a part whose vote has been counted already.
        part.served.forEach(claim -> claim.laterReadings.forEach(claim::reads));
        voidVote(part, claim -> null);
    }

    private void accept(NumberedPart part, Vote vote) {
        long waitedUs = part.resent || part.offered ? 0 : vote.getWaitedMs() * 1000L;
        part.vouched(Math.min(context.steadyUs(), part.askedUs + waitedUs));
        if (part.laterSample > vote.getSample()) {
            drift(part);
        }
        context.trace().voted(part.device.getName(), part.number, false);
        for (BagClaim claim : List.copyOf(part.served)) {
            for (Entry reading : claim.laterReadings) {
                if (DeviceTupleIds.sampleNumber(reading.id()) <= vote.getSample()) {
                    claim.reads(reading);
                }
            }
            claim.laterReadings.clear();
            listener.voted(claim);
        }
    }

    /** Has each sensor whose drifted vote has grown too old pin its newest reading instead. */
    void reviewPins(Branch branch) {
        if (branch.pins.isEmpty()) {
            return;
        }
        for (Effect.Read read : List.copyOf(branch.pins.values())) {
            BagClaim claim = branch.claims.get(read.bag());
            NumberedPart part = claim == null ? null : claim.part;
            // Once it has told its home that it is ready, the home judges the age.
            if (claim != null
                    && part != null
                    && part.drifted
                    && branch.end == null
                    && !branch.state.isAtGoal()
                    && branch.wantsVotes()
                    && part.voteAgeUs(context) > branch.request.getOldestVoteUs()) {
                if (claim.reader && mayRepin(claim)) {
                    context.state().shardBags().entries(claim.bag).forEach(claim::reads);
                    listener.needsAnotherPart(claim);
                } else {
                    listener.stop(branch, branch.outpaced(claim.bag));
                }
            }
        }
    }

    /** A reading that is held back keeps its sensor from voting for anyone else, so the less urgent make way. */
    void makeWay(String device) {
        int wanted = claims.allOn(device).stream()
                .filter(claim -> !claim.hasVoted())
                .mapToInt(claim -> DeviceLines.level(claim.branch.urgency))
                .max()
                .orElse(0);
        for (BagClaim claim : List.copyOf(claims.allOn(device))) {
            if (claim.part != null && claim.part.drifted && DeviceLines.level(claim.branch.urgency) < wanted) {
                claim.branch.gaveWayIn = device;
                listener.stop(
                        claim.branch, claim.branch.lost(device, "a more urgent transaction needs the newer reading"));
            }
        }
    }

    private boolean mayRepin(BagClaim claim) {
        return !claim.branch.toldPins && claim.branch.commands.canFollow(claim.branch, this::takesNewerValues);
    }

    boolean takesNewerValues(DeviceSpec device) {
        return SentCommands.takesNewerValues(device, context);
    }

    private void drift(NumberedPart part) {
        part.drifted = true;
        context.agenda().soon(() -> makeWay(part.device.getName()));
    }

    /** Parts close first, so that no reader moves to one that the reading breaks. A skipped one breaks them just the same. */
    private void read(String device, Entry reading, List<Entry> skipped) {
        boolean replaces = context.plan().role(device, reading.tuple()) == PointSpec.Role.SENSOR;
        Predicate<List<Effect>> isBroken = effects -> isBrokenBy(effects, reading, replaces)
                || Lists.any(skipped, extreme -> isBrokenBy(effects, extreme, replaces));
        List<NumberedPart> broken = claims.parts(device).stream()
                .filter(part -> isBroken.test(part.effects))
                .toList();
        broken.forEach(sharing::close);
        for (NumberedPart part : List.copyOf(claims.parts(device))) {
            if (replaces && part.pins && part.served.stream().anyMatch(claim -> claim.readsPointOf(reading))) {
                part.laterSample = DeviceTupleIds.sampleNumber(reading.id());
                sharing.close(part);
                if (part.hasVote()) {
                    drift(part);
                }
            } else if (part.pins && part.served.isEmpty()) {
                sharing.close(part);
            }
        }
        for (BagClaim claim : claims.allOn(device)) {
            boolean moves = claim.part != null && broken.contains(claim.part);
            boolean changesAPin = replaces && claim.pins() && claim.readsPointOf(reading);
            if (changesAPin && claim.part == null) {
                claim.reads(reading);
            } else if (replaces && (moves || !claim.hasVoted())) {
                claim.laterReadings.add(reading);
            }
            if (isBroken.test(claim.effects) || claim.laterReadings.size() > MOST_LATER_READINGS) {
                withdraw(claim, "its reading changed before the decision");
            } else if (changesAPin && !mayRepin(claim) && !(claim.part != null && claim.part.drifted && !moves)) {
                listener.stop(claim.branch, claim.branch.stop(Progress.Status.LOST, Reason.NOK, claim.bag, WITHDREW));
            } else if (moves && claim.branch.end == null) {
                listener.needsAnotherPart(claim);
            }
        }
    }

    /** Stops each of the part's claims for the given cause. One for which there is none gets another part. */
    private void voidVote(NumberedPart part, Function<BagClaim, @Nullable Progress> cause) {
        sharing.close(part);
        part.earlyVote = null;
        for (BagClaim claim : List.copyOf(part.served)) {
            Progress why = cause.apply(claim);
            if (why != null) {
                listener.stop(claim.branch, why);
            } else if (claim.branch.end == null) {
                listener.needsAnotherPart(claim);
            }
        }
    }

    private static boolean locksMoreThan(NumberedPart part, BagClaim claim) {
        return claim.reader && !patterns(part.effects).equals(patterns(claim.effects));
    }

    private static List<?> patterns(List<Effect> effects) {
        return effects.stream()
                .map(effect -> effect instanceof Effect.Read read ? read.pattern() : effect)
                .toList();
    }

    static boolean isBrokenBy(List<Effect> effects, Entry reading, boolean replaces) {
        for (Effect effect : effects) {
            if (effect instanceof Effect.Absent absent
                    ? absent.pattern().fits(reading.tuple())
                    : replaces
                            && effect instanceof Effect.Read read
                            && BagClaim.isOfPoint(read, reading)
                            && !read.pattern().fits(reading.tuple())) {
                return true;
            }
        }
        return false;
    }

    /** Stops the claim's branch. If the device had yet to say ok, nothing was vouched for, and the lines can simply be bound again. */
    private void withdraw(BagClaim claim, String why) {
        Progress.Status status = claim.hasVoted() ? Progress.Status.FAILED : Progress.Status.LOST;
        listener.stop(claim.branch, claim.branch.stop(status, Reason.NOK, claim.bag, why));
    }
}
