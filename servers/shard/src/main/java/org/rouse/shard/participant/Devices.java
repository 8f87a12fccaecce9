package org.rouse.shard.participant;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Member;
import org.rouse.messages.proto.PartId;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.TxnId;
import org.rouse.platform.TokenBucket;
import org.rouse.rules.Fitness;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.interlock.JoinOrder;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Dropped;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.HeardInPause;
import org.rouse.shard.proto.Holding;
import org.rouse.shard.proto.Joined;
import org.rouse.shard.proto.PendingPart;
import org.rouse.shard.proto.Sampled;
import org.rouse.shard.state.ActuatorHolds;
import org.rouse.shard.state.ConfigurationCheck;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.JoinSnapshots;
import org.rouse.shard.state.LastingEvents;
import org.rouse.shard.state.SkippedReadings;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;
import org.rouse.tuples.HoldTerms;
import org.rouse.tuples.IndexedBag;
import org.rouse.tuples.Tuple;

/** Takes what devices say into the log: joins, samples in their order, and acknowledgements. */
public final class Devices implements Cells.Listener {
    static final int MOST_EARLY_SAMPLES = 256;
    private static final int JOINS_AT_ONCE = 8;
    private static final long DRIFT_ONE_IN = 5_000;

    private final LeaderContext context;
    private final BagClaims claims;
    private final DeviceOrders orders;
    private final Reachability reach;
    private final JoinOrder joinOrder;
    private final Backlogs backlogs;
    private final VoteCounter voteCounter;
    private final Set<String> staleWelcomes = new HashSet<>();
    private final Offers offers;
    private final NameplateLog nameplateLog;
    private final ReadingMerger readingMerger;
    private final TimedParts timedParts;
    private final HoldsAfterBoots holdsAfterBoots;
    private final Consumer<TxnId> onApplied;
    private final Map<String, Map<Long, Heard>> earlySamples = new HashMap<>();
    private final Map<String, TokenBucket> joins = new HashMap<>();
    private final SampleFilter filter = new SampleFilter();
    private final EventExpiry expiry;

    Devices(
            LeaderContext context,
            BagClaims claims,
            DeviceOrders orders,
            Reachability reach,
            Backlogs backlogs,
            VoteCounter voteCounter,
            Offers offers,
            NameplateLog nameplateLog,
            ReadingMerger readingMerger,
            Consumer<TxnId> onApplied) {
        this.nameplateLog = nameplateLog;
        this.readingMerger = readingMerger;
        timedParts = new TimedParts(context);
        this.offers = offers;
        this.context = context;
        holdsAfterBoots = new HoldsAfterBoots(context);
        this.claims = claims;
        this.orders = orders;
        this.reach = reach;
        joinOrder = new JoinOrder(context);
        this.backlogs = backlogs;
        this.voteCounter = voteCounter;
        expiry = new EventExpiry(context, voteCounter);
        this.onApplied = onApplied;
    }

    public void followPlan() {
        nameplateLog.followPlan();
        expiry.followPlan();
    }

    /** Lets go of what has been heard from these devices and is not in the log, before a new site gives their names to others. */
    public void forgetUnlogged(Set<String> devices) {
        offers.decline(devices);
        earlySamples.keySet().removeAll(devices);
    }

    /** Takes the new names by the old, before a new site gives them. */
    public void rename(Map<String, String> renames) {
        reach.rename(renames);
    }

    /** Gives up a pending part, with an alarm. */
    public void drop(String device, PendingPart part, String why) {
        drop(device, part, why, false);
    }

    private void drop(String device, PendingPart part, String why, boolean certain) {
        context.log()
                .record(Fact.newBuilder()
                        .setDropped(Dropped.newBuilder()
                                .setDevice(device)
                                .setNumber(part.getNumber())
                                .setWallUs(context.loop().wallUs())
                                .setWhy(why)
                                .setCertain(certain)));
        onApplied.accept(part.getTxn());
    }

    /** The devices that do not answer, and since when on the steady clock. */
    public Map<String, Long> silentSince() {
        return Collections.unmodifiableMap(reach.silentSince());
    }

    @Override
    public Member member(DeviceSpec device) {
        DeviceState state = context.state().device(device.getName());
        HeardInPause former = requireNonNullElse(state.beforeResume(), HeardInPause.getDefaultInstance());
        return Member.newBuilder()
                .setFormerIncarnation(former.getIncarnation())
                .setFormerSample(former.getUpTo())
                .setSpec(
                        device.getLabelsCount() == 0
                                ? device
                                : device.toBuilder().clearLabels().build())
                .setIncarnation(state.incarnation())
                .setFloor(claims.floor(device.getName()))
                .setLoggedSample(state.loggedSample())
                .mergeFrom(ActuatorHolds.timesLeft(
                        WiredSpecs.isWired(device) ? state.holds() : List.of(), context.steadyUs()))
                .setOverridden(WiredSpecs.isWired(device) && state.condition() == Fitness.OVERRIDE && !state.mustJoin())
                .setNonce(state.nonce())
                .setMarked(state.isMarked())
                .setRadioVersion(ConfigurationCheck.radioVersion(context.state(), device))
                .build();
    }

    @Override
    public void sessionOpened(DeviceSpec device) {
        reach.sessionOpened(device);
        context.state().device(device.getName()).pending().values().forEach(part -> orders.commitAgain(device, part));
        voteCounter.sessionOpened(device);
    }

    @Override
    public void heard(DeviceSpec device, GatewayItem item) {
        DeviceState state = context.state().device(device.getName());
        if (item.hasSilent()) {
            reach.silent(device);
            voteCounter.silent(device);
            return;
        }
        if (item.hasOrphan()) {
            if (item.getIncarnation() == state.incarnation()
                    && item.getOrphan() < state.nextNumber()
                    && claims.numbered(device.getName(), item.getOrphan()) == null) {
                voteCounter.tellOutcome(device, item.getOrphan());
            }
            return;
        }
        reach.heard(device);
        nameplateLog.heard(device, state, item);
        if (item.hasJoin()) {
            dateHoldsByTheGateway(state, item);
            join(device, state, item.getJoin(), item.getMarked());
        } else if (item.hasReachableMs()) {
            reach.reachable(device, item.getReachableMs(), item.getPresumed());
        } else if (item.getIncarnation() > state.incarnation()) {
            voteCounter.showsMoreThanTheLog(device);
        } else if (item.getIncarnation() == state.incarnation() && state.incarnation() > 0) {
            switch (item.getKindCase()) {
                case SAMPLE ->
                    sample(
                            device,
                            state,
                            readingMerger.attach(
                                    device,
                                    filter.sound(device.getName(), item.getSample(), context.clusterVersion()),
                                    item.getSample().getSkipped()));
                case SPENDING -> context.batteryAdmission().heard(device, item.getSpending(), context.clusterVersion());
                case OVER -> {
                    if (item.getOver() >= state.nextNumber()) {
                        voteCounter.showsMoreThanTheLog(device);
                    }
                }
                case VOTE -> voteCounter.vote(device, item.getVote());
                case OFFER -> {
                    claims.noteTaken(device.getName(), item.getOffer().getNumber());
                    offers.offered(device, item.getOffer());
                }
                case APPLIED -> applied(device, state.pending().get(item.getApplied()), item);
                default -> {}
            }
        }
    }

    /** The sample as it would be logged. */
    public Sample inPlan(DeviceSpec device, Sample heard) {
        return NameplateLog.inPlan(
                context.state().device(device.getName()),
                filter.sound(device.getName(), heard, context.clusterVersion()));
    }

    public void tick() {
        context.ticker().briskIf(expiry.isTiming() || !context.state().pending().isEmpty());
        expiry.tick();
        backlogs.tick();
        outdateWelcomes();
    }

    /** A gateway repeats a welcome until its device is heard, so it is told once if that device falls behind meanwhile. */
    private void outdateWelcomes() {
        Set<String> owed = context.state().staged().leftOutDevices();
        staleWelcomes.retainAll(owed);
        for (String name : owed) {
            DeviceSpec device = context.plan().devices().get(name);
            DeviceState state = context.state().device(name);
            if (device == null
                    || state.incarnation() == 0
                    || state.loggedSample() > 0
                    || !reach.returning.keepsFromJoining(device)) {
                staleWelcomes.remove(name);
            } else if (staleWelcomes.add(name)) {
                orders.outdateWelcome(device);
            }
        }
    }

    /** A transaction on these bags waits for its turn in a cell, and will then want the votes that they have offered. */
    public void keepOffers(List<String> bags) {
        offers.keepAWhile(bags);
    }

    /** A prepared part may yet commit, and the snapshot has to include it, so the device waits for that and asks again. It also waits until it has caught up. One with other points than the site's is given an empty snapshot, so that it stops asking, unless that would settle a part. */
    private void join(DeviceSpec device, DeviceState state, long nonce, boolean isMarked) {
        boolean isBehind = reach.returning.keepsFromJoining(device);
        boolean isRepeated = state.incarnation() > 0 && !state.mustJoin() && state.nonce() == nonce;
        if (isRepeated && (!isBehind || state.loggedSample() > 0)) {
            orders.welcome(device);
            return;
        }
        boolean waits = joinOrder.waits(device.getName());
        if (!waits) {
            voteCounter.wiped(device);
        }
        if (!isRepeated && (waits || isBehind)) {
            reach.keptFromJoining(device);
        } else if (claims.parts(device.getName()).isEmpty()
                && (state.fits() || state.pendingCount() == 0)
                && mayJoin(device)) {
            // A stale welcome may still arrive. An incarnation that no device can accept makes it void.
            admit(device, state, isRepeated ? ~nonce : nonce, isMarked);
        }
    }

    /** The device's own count of its holds is gone, and the shard's lacks any outage. A gateway that kept its power has counted that. */
    private void dateHoldsByTheGateway(DeviceState state, GatewayItem join) {
        long nowUs = context.steadyUs();
        for (Holding hold : List.copyOf(state.holds())) {
            if (hold.getCrossedOutage() && !hold.getUndated() && join.containsLongHoldsLeftMs(ActuatorHolds.id(hold))) {
                long endsUs = nowUs + join.getLongHoldsLeftMsOrThrow(ActuatorHolds.id(hold)) * 1_000L;
                long missedUs = ActuatorHolds.endsUs(hold, nowUs) - endsUs;
                if (missedUs > 0) {
                    context.log().record(ActuatorHolds.start(hold, hold.getSinceSteadyUs() - missedUs));
                }
            }
        }
    }

    private void admit(DeviceSpec device, DeviceState state, long nonce, boolean isMarked) {
        reach.joined(device);
        context.batteryAdmission().joined(device);
        voteCounter.joined(device);
        earlySamples.remove(device.getName());
        removeEventsThatNoSnapshotCarries(device);
        if (state.fits()) {
            noteWhatNoSnapshotCarries(device, state);
            recallThePause(device, state);
        }
        timedParts.restarted(device.getName(), context.steadyUs(), false, "joined again");
        context.log()
                .record(Fact.newBuilder()
                        .setJoined(Joined.newBuilder()
                                .setDevice(device.getName())
                                .setNonce(nonce)
                                .setMarked(isMarked && context.clusterVersion() >= 6)));
        context.wakeups().signal(device.getName());
        orders.welcome(device);
    }

    private void removeEventsThatNoSnapshotCarries(DeviceSpec device) {
        String name = device.getName();
        List<Entry> kept = LastingEvents.outlastingAResume(context.state(), device);
        // Those whose time is up are no loss.
        expiry.expire(name, context.steadyUs());
        List<Tuple> lost = new ArrayList<>();
        for (Entry entry : context.state().shardBags().entries(name)) {
            if (context.plan().role(name, entry.tuple()) == PointSpec.Role.EVENT && !kept.contains(entry)) {
                expiry.removeEvent(name, entry.id());
                lost.add(entry.tuple());
            }
        }
        String unlisted = LastingEvents.unlistedLoss(context.state(), device);
        if (unlisted != null) {
            raise("overflow", name, unlisted);
        }
        if (!lost.isEmpty()) {
            raise("overflow", name, LastingEvents.lossOf(lost));
        }
    }

    private void recallThePause(DeviceSpec device, DeviceState state) {
        HeardInPause heard = state.beforeResume();
        if (heard != null && heard.getSensorsCount() > 0) {
            context.log().record(Fact.newBuilder().setRecalled(device.getName()));
            context.agenda().matchNow();
        }
    }

    private void noteWhatNoSnapshotCarries(DeviceSpec device, DeviceState state) {
        for (PendingPart part : JoinSnapshots.leftOut(state, context.steadyUs())) {
            drop(device.getName(), part, "the device lost its memory, and the command cannot be given again");
        }
        for (String point : JoinSnapshots.outOfRange(context.state(), device)) {
            raise("range", device.getName(), JoinSnapshots.clampedWords(point));
        }
    }

    private void raise(String kind, String device, String text) {
        context.log().record(alarm(kind, device, text));
    }

    private Fact.Builder alarm(String kind, String device, String text) {
        return Fact.newBuilder()
                .setRaised(Alarm.newBuilder()
                        .setKind(kind)
                        .setSubject(device)
                        .setText(text)
                        .setSinceUs(context.loop().wallUs()));
    }

    /**
     * A radio device moves its outputs before it sends its first sample. Equipment on a wire takes its own time, and may refuse,
     * so its gateway is asked as it is after any commit.
     */
    private void tookSnapshot(DeviceSpec device, DeviceState state) {
        for (PendingPart part : List.copyOf(state.pending().values())) {
            if (part.getInSnapshot() && WiredSpecs.isWired(device)) {
                orders.commitAgain(device, part);
            } else if (part.getInSnapshot()) {
                applied(device, part, GatewayItem.getDefaultInstance());
            }
        }
    }

    /** A device has only so many incarnations, and a stolen gateway must not use them up. */
    private boolean mayJoin(DeviceSpec device) {
        return joins.computeIfAbsent(device.getName(), any -> new TokenBucket(1, JOINS_AT_ONCE, context.steadyUs()))
                .spend(1, context.steadyUs());
    }

    private void sample(DeviceSpec device, DeviceState state, Sample sample) {
        if (firstNumberOf(sample) > state.loggedSample() + 1) {
            if (sample.getNumber() <= state.loggedSample() + MOST_EARLY_SAMPLES) {
                earlySamples
                        .computeIfAbsent(device.getName(), any -> new HashMap<>())
                        .put(sample.getNumber(), new Heard(sample, context.steadyUs()));
            }
            return;
        }
        Map<Long, Heard> early = earlySamples.get(device.getName());
        boolean hasBooted = isABoot(sample);
        for (Sample next = sample; next != null && firstNumberOf(next) == state.loggedSample() + 1; ) {
            hasBooted |= isABoot(next);
            log(device, state, NameplateLog.inPlan(state, next));
            Heard kept = early == null ? null : early.remove(state.loggedSample() + 1);
            next = kept == null ? null : kept.agedTo(context.steadyUs());
        }
        if (early != null && sample.hasSkipped()) {
            early.keySet().removeIf(number -> number <= state.loggedSample());
        }
        if (early != null && early.isEmpty()) {
            earlySamples.remove(device.getName());
        }
        orders.logged(device, hasBooted);
    }

    /** The first sample of an incarnation is that of its join. */
    private static boolean isABoot(Sample sample) {
        return sample.getKind() == Sample.Kind.BOOT && sample.getNumber() > 1;
    }

    /** A sample that waits for an earlier one, and when its age was true. */
    private record Heard(Sample sample, long atUs) {
        Sample agedTo(long nowUs) {
            return sample.hasAfterPreviousMs()
                    ? sample
                    : sample.toBuilder()
                            .setAgeMs(sample.getAgeMs() + (nowUs - atUs) / 1000)
                            .build();
        }
    }

    private static long firstNumberOf(Sample sample) {
        return sample.getNumber() - sample.getSkipped().getCount();
    }

    /** An age is in whole milliseconds. That rounding must not put a sample before the one that it follows. */
    private long takenUs(DeviceState state, Sample heard) {
        if (heard.hasAfterPreviousMs()) {
            return Math.min(context.steadyUs(), state.sampledUs() + heard.getAfterPreviousMs() * 1000);
        }
        long byAgeUs = context.steadyUs() - heard.getAgeMs() * 1000;
        boolean isSwapped = byAgeUs <= state.sampledUs() && byAgeUs + 1000 >= state.sampledUs();
        return isSwapped ? Math.min(context.steadyUs(), state.sampledUs() + 1) : byAgeUs;
    }

    private void log(DeviceSpec device, DeviceState state, Sample heard) {
        String name = device.getName();
        long takenUs = takenUs(state, heard);
        Sample sample = holdsAfterBoots.judged(device, heard, takenUs);
        // A change that its rules have yet to see must not share this sample's earlier date.
        context.agenda().matchNow();
        backlogs.logged(name, takenUs);
        if (sample.hasSkipped()) {
            readingMerger.alarm();
        }
        boolean lostCount = state.hasLostCount(sample);
        // The first boot is that of a join, which has been judged.
        if (sample.getKind() == Sample.Kind.BOOT && sample.getNumber() > 1) {
            timedParts.restarted(
                    name,
                    takenUs,
                    sample.getHoldsGoOn(),
                    WiredSpecs.isWired(device) ? "lost its gateway" : "lost power");
        } else if (sample.getKind() == Sample.Kind.READING) {
            timedParts.reported(name, takenUs, sample);
            dateLongHold(state, sample, takenUs);
        }
        context.log()
                .recordAsOf(
                        takenUs,
                        Fact.newBuilder()
                                .setSampled(Sampled.newBuilder()
                                        .setDevice(name)
                                        .setSample(sample)
                                        .setTakenSteadyUs(takenUs)));
        if (DeviceState.tellsOfDroppedEvents(sample, context.clusterVersion())) {
            raise("overflow", name, "it joined again, and lost events that it had not been able to report");
        } else if (DeviceState.tellsOfSkippedReadings(device, sample, context.clusterVersion())) {
            raise(
                    "overflow",
                    name,
                    "it ran out of room and lost some of what it sensed, so a rule may have missed a match");
        }
        if (state.overflows() > 0) {
            context.log()
                    .record(alarm("overflow", name, "events were lost for lack of room")
                            .setClearsOverflows(true));
        }
        if (sample.getNumber() == 1 && state.hasTakenItsSnapshot()) {
            tookSnapshot(device, state);
        }
        context.trace()
                .sampled(
                        name, DeviceTupleIds.sampled(state.incarnation(), sample.getNumber()), context.wallUs(takenUs));
        IndexedBag bag = requireNonNull(context.state().shardBags().bag(name));
        List<Entry> skipped = List.of();
        if (sample.hasSkipped()) {
            voteCounter.skipped(name, firstNumberOf(sample), sample.getNumber() - 1);
            SkippedReadings summary = context.state().device(name).skipped();
            skipped = summary == null ? skipped : summary.leastAndGreatest();
        }
        voteCounter.sampled(device, bag.get(DeviceTupleIds.sampled(state.incarnation(), sample.getNumber())), skipped);
        if (sample.getKind() != Sample.Kind.READING) {
            context.wakeups().signal(name);
        }
        // An event that arrives too late is a match for an instant, and so is recorded as missed.
        context.agenda().matchNow();
        if (state.hasExpiries()) {
            expiry.expire(name, lostCount ? Long.MAX_VALUE : context.steadyUs());
        }
    }

    /**
     * Counts a long hold from its device's report, if a power cut has kept that and its acknowledgement back. The device had power
     * from the sample before to this one, so this is dated as well as that, but for the drift of its clock.
     */
    private void dateLongHold(DeviceState state, Sample reading, long takenUs) {
        for (Holding hold :
                reading.hasAfterPreviousMs() && !state.isLooselyDated() ? state.holds() : List.<Holding>of()) {
            if (!ActuatorHolds.isBrief(hold)
                    && !hold.getShared()
                    && reading.getValue().getInteger() == HoldTerms.beginningOf(ActuatorHolds.id(hold))) {
                long driftUs = reading.getAfterPreviousMs() * 1000 / DRIFT_ONE_IN;
                context.log().recordLazily(ActuatorHolds.start(hold, Math.min(context.steadyUs(), takenUs + driftUs)));
            }
        }
    }

    private void applied(DeviceSpec device, @Nullable PendingPart part, GatewayItem ack) {
        if (part != null) {
            context.trace().acted(device.getName(), part.getNumber(), ack.getDeliveredAfterUs());
            if (part.hasTimed()) {
                timedParts.acknowledged(device, part, ack.hasBegan() ? ack.getBegan() : null);
            }
            if (ack.getBegan().getDropped()
                    && !WiredSpecs.isWired(device)
                    && ack.getBegan().getHoldsMs() == 0) {
                drop(device.getName(), part, "its device lost power just as it was to give a momentary command", false);
            } else if (ack.getBegan().getDropped()) {
                drop(
                        device.getName(),
                        part,
                        TimedParts.whyDropped(part.getTimed(), ack.getBegan()),
                        !ack.getBegan().getUnshown());
            } else {
                context.log()
                        .recordLazily(Fact.newBuilder()
                                .setApplied(PartId.newBuilder()
                                        .setDevice(device.getName())
                                        .setNumber(part.getNumber())));
            }
            for (Holding hold : context.state().device(device.getName()).holds()) {
                if (ActuatorHolds.isBrief(hold) && hold.getOp().getNumber() == part.getNumber()) {
                    holdsAfterBoots.briefHoldAcknowledged(device.getName());
                }
                if (hold.getUndated() && hold.getOp().getNumber() == part.getNumber()) {
                    context.log().recordLazily(ActuatorHolds.start(hold, context.steadyUs()));
                }
            }
            if (context.plan().interlocks().names(device.getName())) {
                context.wakeups().signal(device.getName());
            }
            if (part.hasTimed()) {
                timedParts.review(part.getTimed().getTiming().getStage().getTxn());
            }
            onApplied.accept(part.getTxn());
        }
    }
}
