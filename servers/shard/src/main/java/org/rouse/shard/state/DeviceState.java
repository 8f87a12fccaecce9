package org.rouse.shard.state;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceOp;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Sample;
import org.rouse.rules.Fitness;
import org.rouse.shard.proto.Booked;
import org.rouse.shard.proto.DeviceImage;
import org.rouse.shard.proto.EventCheck;
import org.rouse.shard.proto.Fitting;
import org.rouse.shard.proto.HeardInPause;
import org.rouse.shard.proto.Holding;
import org.rouse.shard.proto.Leased;
import org.rouse.shard.proto.PendingPart;
import org.rouse.tuples.Tuple;

/** What the log knows of one device, apart from its bag. It is kept when a site drops the device: numbers never repeat. */
public final class DeviceState {
    int incarnation;
    long nonce;
    boolean marked;
    boolean mustJoin;
    boolean joinedBlind;
    boolean restored;
    boolean mayDiffer;
    boolean awaitsHandover;
    long loggedSample;
    long sampledUs;
    boolean looselyDated;
    long lateByUs;
    Sample.Kind condition = Sample.Kind.FIT;
    long diagnosedUs;
    boolean silentBeforeMark;
    long quietSinceUs;
    long overflows;

    @Nullable
    HeardInPause heardInPause;

    @Nullable
    HeardInPause beforeResume;

    @Nullable
    EventCheck eventCheck;

    /** Without the device's name, which may change. */
    Leased leased = Leased.getDefaultInstance();

    @Nullable
    Booked booked;

    /** Above zero if the steady clock has missed some time that its events may not have been aged by. */
    long outageUs;

    boolean untimedOutage;

    long nextNumber = 1;
    /** Its tuple in the bag {@code health}, kept at hand once {@link #knowsShown}. It is in no snapshot. */
    @Nullable
    Fitness shown;

    boolean knowsShown;
    private long heardUs;
    /** What its newest sample has replaced, for a leader's rules to read as it logs the fact. It is in no snapshot. */
    @Nullable
    SkippedReadings skipped;

    /** This too is for a leader's rules, and in no snapshot. */
    long lastExpired;

    final TreeMap<Long, PendingPart> pending = new TreeMap<>();
    /** When each event that can expire does so, by its id. */
    final TreeMap<Long, Long> expiries = new TreeMap<>();

    /** Those that have a hold or a {@code safety} command, in the order of their names. */
    List<LoggedOutput> outputs = List.of();

    Fitting fitting = Fitting.getDefaultInstance();

    /** The sensors whose newest sample says that they have no reading. */
    List<String> unreadable = List.of();

    /** Where its actuators stood when the site dropped them, until it joins with the site's points. */
    List<Tuple> leftStanding = List.of();

    private DeviceState() {}

    static DeviceState unheard() {
        DeviceState device = new DeviceState();
        device.knowsShown = true;
        return device;
    }

    DeviceState(DeviceState other) {
        incarnation = other.incarnation;
        nonce = other.nonce;
        marked = other.marked;
        mustJoin = other.mustJoin;
        joinedBlind = other.joinedBlind;
        restored = other.restored;
        mayDiffer = other.mayDiffer;
        awaitsHandover = other.awaitsHandover;
        loggedSample = other.loggedSample;
        sampledUs = other.sampledUs;
        looselyDated = other.looselyDated;
        lateByUs = other.lateByUs;
        condition = other.condition;
        diagnosedUs = other.diagnosedUs;
        silentBeforeMark = other.silentBeforeMark;
        quietSinceUs = other.quietSinceUs;
        overflows = other.overflows;
        heardInPause = other.heardInPause;
        beforeResume = other.beforeResume;
        eventCheck = other.eventCheck;
        leased = other.leased;
        booked = other.booked;
        outageUs = other.outageUs;
        untimedOutage = other.untimedOutage;
        nextNumber = other.nextNumber;
        shown = other.shown;
        unreadable = other.unreadable;
        knowsShown = other.knowsShown;
        pending.putAll(other.pending);
        expiries.putAll(other.expiries);
        outputs = other.outputs;
        fitting = other.fitting;
        leftStanding = other.leftStanding;
    }

    DeviceState(DeviceImage image) {
        incarnation = image.getIncarnation();
        nonce = image.getNonce();
        marked = image.getMarked();
        mustJoin = image.getMustJoin();
        joinedBlind = image.getJoinedBlind();
        restored = image.getRestored();
        mayDiffer = image.getMayDiffer();
        awaitsHandover = image.getAwaitsHandover();
        loggedSample = image.getLoggedSample();
        sampledUs = image.getSampledSteadyUs();
        looselyDated = !image.hasLooselyDated() || image.getLooselyDated();
        lateByUs = image.getLateByUs();
        condition =
                image.hasCondition() ? image.getCondition() : image.getUnfit() ? Sample.Kind.UNFIT : Sample.Kind.FIT;
        diagnosedUs = image.getDiagnosedSteadyUs();
        silentBeforeMark = image.getSilentBeforeMark();
        quietSinceUs = image.getQuietSinceSteadyUs();
        overflows = image.getOverflows();
        heardInPause = image.hasHeardInPause() ? image.getHeardInPause() : null;
        eventCheck = image.hasEventCheck() ? image.getEventCheck() : null;
        beforeResume = image.hasBeforeResume() ? image.getBeforeResume() : null;
        leased = image.getLeased();
        booked = image.hasBooked() ? image.getBooked() : null;
        outageUs = image.getOutageUs();
        untimedOutage = image.getUntimedOutage();
        nextNumber = image.getNextNumber();
        outputs = LoggedOutput.restore(image.getHoldingsList(), image.getSafetyCommandsList());
        for (Op hold : image.getHoldsList()) {
            change(Ops.point(hold), output -> output.afterHold(hold, 0, false)
                    .dated(hold.getEntry().getId(), 0));
        }
        fitting = image.getFitting();
        leftStanding = image.getLeftStandingList().stream().map(Protos::tuple).toList();
        unreadable = List.copyOf(image.getUnreadableList());
        image.getPendingList().forEach(part -> pending.put(part.getNumber(), part));
        image.getEventsList().forEach(event -> expiries.put(event.getId(), event.getExpiresSteadyUs()));
    }

    DeviceImage image(String name, int clusterVersion) {
        DeviceImage.Builder image = DeviceImage.newBuilder()
                .setName(name)
                .setIncarnation(incarnation)
                .setNonce(nonce)
                .setMarked(marked)
                .setMustJoin(mustJoin)
                .setJoinedBlind(joinedBlind)
                .setRestored(restored)
                .setMayDiffer(mayDiffer)
                .setAwaitsHandover(awaitsHandover)
                .setLoggedSample(loggedSample)
                .setSampledSteadyUs(sampledUs)
                .setCondition(condition)
                .setDiagnosedSteadyUs(diagnosedUs)
                .setSilentBeforeMark(silentBeforeMark)
                .setQuietSinceSteadyUs(quietSinceUs)
                .setOverflows(overflows)
                .setOutageUs(outageUs)
                .setUntimedOutage(untimedOutage)
                .setNextNumber(nextNumber)
                .setFitting(fitting)
                .addAllUnreadable(unreadable)
                .addAllPending(pending.values());
        if (clusterVersion >= 6) {
            image.setLooselyDated(looselyDated).setLateByUs(lateByUs);
        }
        if (heardInPause != null) {
            image.setHeardInPause(heardInPause);
        }
        if (!leased.getGateway().isEmpty()) {
            image.setLeased(leased);
        }
        if (booked != null) {
            image.setBooked(booked);
        }
        if (eventCheck != null) {
            image.setEventCheck(eventCheck);
        }
        if (beforeResume != null) {
            image.setBeforeResume(beforeResume);
        }
        outputs.forEach(output -> output.saveTo(image));
        leftStanding.forEach(tuple -> image.addLeftStanding(Protos.data(tuple)));
        expiries.forEach((id, atUs) ->
                image.addEvents(DeviceImage.Event.newBuilder().setId(id).setExpiresSteadyUs(atUs)));
        return image.build();
    }

    public int incarnation() {
        return incarnation;
    }

    /** Whether no unit has this incarnation: the device was replaced, or its shard has a new epoch. */
    public boolean mustJoin() {
        return mustJoin;
    }

    /** Whether a new epoch has begun since it last joined, and no comparison has found it to stand as the store says. */
    public boolean mayDiffer() {
        return mayDiffer;
    }

    /** Whether its next snapshot may move an interlocked output as no commit has: the store may differ, or it is another unit. */
    public boolean mayJumpAtItsJoin() {
        return mustJoin && (mayDiffer || beforeResume == null);
    }

    /** Whether another building's shard may still serve its unit. It is in no roster meanwhile. */
    public boolean awaitsHandover() {
        return awaitsHandover;
    }

    /** Whether the sample shows that neither the device nor its shard has counted all of its events' time. */
    public boolean hasLostCount(Sample sample) {
        return (outageUs > 0 || untimedOutage) && followsARestart(sample);
    }

    static boolean followsARestart(Sample sample) {
        return sample.hasAfterPreviousMs() || sample.getKind() == Sample.Kind.BOOT;
    }

    /** Whether it has been heard since it took a snapshot of the site's points. */
    public boolean hasTakenItsSnapshot() {
        return loggedSample > 0 && fits();
    }

    /** The lowest number of a pending part for which it may have a lock, or else its next. */
    public long floor() {
        if (pending.isEmpty()) {
            return nextNumber;
        }
        for (PendingPart part : pending.values()) {
            if (!part.getInSnapshot()) {
                return part.getNumber();
            }
        }
        return nextNumber;
    }

    /** Whether this incarnation was given at a join whose nonce marks the device's frames. One that a fence has raised was not. */
    public boolean isMarked() {
        return marked && !mustJoin;
    }

    /** The same for the incarnation before a fence. */
    public boolean wasMarked() {
        return marked;
    }

    public long nonce() {
        return nonce;
    }

    public long loggedSample() {
        return loggedSample;
    }

    /** Whether the steady clock may have missed some time since its newest sample, so that later ones can seem older than that. */
    public boolean isSampledBeforeAnOutage() {
        return outageUs > 0;
    }

    /** When the newest logged sample was taken, on the steady clock. */
    public long sampledUs() {
        return sampledUs;
    }

    /** Whether it last joined because it had lost its memory or was replaced, and not after a pause. */
    public boolean joinedBlind() {
        return joinedBlind;
    }

    public boolean unfit() {
        return condition == Sample.Kind.UNFIT || condition == Sample.Kind.OVERRIDDEN;
    }

    /** What the device last said of itself. */
    public Fitness condition() {
        return switch (condition) {
            case UNFIT -> Fitness.FAULT;
            case OVERRIDDEN -> Fitness.OVERRIDE;
            case LOW_BATTERY -> Fitness.LOW_BATTERY;
            default -> Fitness.OK;
        };
    }

    /** When its tuple in the bag {@code health} last changed, on the steady clock. */
    public long diagnosedUs() {
        return diagnosedUs;
    }

    /** Whether it was silent when it was marked out of service, as it still is, and has had no sample logged since. */
    public boolean isSilentUnderItsMark() {
        return silentBeforeMark;
    }

    /** The latest time from which the log lets its heartbeat count, or zero if no leader has watched it. */
    public long quietSinceUs() {
        return quietSinceUs == 0 ? 0 : Math.max(quietSinceUs, sampledUs);
    }

    /** Whether its newest sample is from before a power cut, and so may be younger than {@link #sampledUs} says. */
    public boolean isLooselyDated() {
        return looselyDated;
    }

    /** How much older its newest sample may be than {@link #sampledUs} says. */
    public long lateByUs() {
        return lateByUs;
    }

    public @Nullable SkippedReadings skipped() {
        return skipped;
    }

    /** The id of the event that last expired. */
    public long lastExpired() {
        return lastExpired;
    }

    /** When the present leader last heard it, on the steady clock, or zero. It is not logged. */
    public long heardUs() {
        return heardUs;
    }

    public void heard(long steadyUs) {
        heardUs = steadyUs;
    }

    /** Those of the device's sensors that show no value of their point. */
    public List<String> unreadable(DeviceSpec spec) {
        return unreadable.isEmpty()
                ? unreadable
                : spec.getPointsList().stream()
                        .map(PointSpec::getName)
                        .filter(unreadable::contains)
                        .toList();
    }

    public int pendingCount() {
        return pending.size();
    }

    /** Null unless its shard is paused and has had a sample from it since. */
    public @Nullable HeardInPause heardInPause() {
        return heardInPause;
    }

    /** It names no gateway unless the device has been on a wire. */
    public Leased leased() {
        return leased;
    }

    /** Null unless it has yet to join again after a pause. */
    public @Nullable HeardInPause beforeResume() {
        return beforeResume;
    }

    /** Null unless it has events and has yet to join an epoch that began at cluster version 7 or later. */
    public @Nullable EventCheck eventCheck() {
        return eventCheck;
    }

    /** An overflow that follows the boot of a join tells of events which the device dropped when it became blank. */
    public static boolean tellsOfDroppedEvents(Sample sample, int clusterVersion) {
        return clusterVersion >= 3 && sample.getKind() == Sample.Kind.OVERFLOW && sample.getNumber() == 2;
    }

    /** Null if no leader has had anything to book against its battery. */
    public @Nullable Booked booked() {
        return booked;
    }

    /** A sensor that had no room for its readings has passed over some, just before this sample or just after. */
    public static boolean tellsOfSkippedReadings(@Nullable DeviceSpec spec, Sample sample, int clusterVersion) {
        return clusterVersion >= 3
                && sample.getKind() == Sample.Kind.OVERFLOW
                && spec != null
                && sample.getPoint() >= 0
                && sample.getPoint() < spec.getPointsCount()
                && spec.getPoints(sample.getPoint()).getRole() == PointSpec.Role.SENSOR;
    }

    public long overflows() {
        return overflows;
    }

    /** Above every number that the log has given out. */
    public long nextNumber() {
        return nextNumber;
    }

    public NavigableMap<Long, PendingPart> pending() {
        return Collections.unmodifiableNavigableMap(pending);
    }

    /** Those of all its outputs, with timed ones that have run out. */
    public List<Holding> holds() {
        List<Holding> holds = List.of();
        for (int index = 0; index < outputs.size(); index++) {
            holds = Lists.concat(holds, outputs.get(index).holds());
        }
        return holds;
    }

    public LoggedOutput output(String point) {
        for (LoggedOutput output : outputs) {
            if (output.point().equals(point)) {
                return output;
            }
        }
        return LoggedOutput.plain(point);
    }

    /** Whether no hold or {@code safety} command bears on any of its outputs. */
    public boolean hasPlainOutputs() {
        return outputs.isEmpty();
    }

    void change(String point, UnaryOperator<LoggedOutput> change) {
        keep(Stream.concat(
                outputs.stream().filter(output -> !output.point().equals(point)),
                Stream.of(change.apply(output(point)))));
    }

    void changeOutputs(UnaryOperator<LoggedOutput> change) {
        if (!outputs.isEmpty()) {
            keep(outputs.stream().map(change));
        }
    }

    private void keep(Stream<LoggedOutput> changed) {
        outputs = changed.filter(output -> !output.isPlain())
                .sorted(Comparator.comparing(LoggedOutput::point))
                .toList();
    }

    /** Whether the device has the hold at this time, or will have once its part is applied. */
    public boolean keeps(Holding hold, long steadyUs) {
        return steadyUs < ActuatorHolds.endsUs(hold, steadyUs)
                || hold.getInterrupted()
                || pending.containsKey(hold.getOp().getNumber());
    }

    /** A long hold may be in force until its device reports its end, and a brief one for a little longer than is known here. */
    public boolean mayBeInForce(Holding hold, long steadyUs) {
        return !ActuatorHolds.isBrief(hold) || keeps(hold, steadyUs - ActuatorHolds.BRIEF_MAY_LAG_US);
    }

    /** Whether it has yet to apply a part that was committed while it was owed a left-out command. */
    public boolean isCatchingUp() {
        return !pending.isEmpty() && pending.values().stream().anyMatch(PendingPart::getCatchesUp);
    }

    /** Whether the device has shown that it took the hold, from its part or with a snapshot. */
    public boolean hasTaken(Holding hold) {
        return loggedSample > 0 && !pending.containsKey(hold.getOp().getNumber());
    }

    public Fitting fitting() {
        return fitting;
    }

    /** Whether its points are the site's, as far as it has told. */
    public boolean fits() {
        return !fitting.getOtherPoints();
    }

    /** The index by which the device knows the point that has this one in the plan. */
    public int indexOnDevice(int point) {
        return fitting.getPlacesCount() == 0 ? point : fitting.getPlacesList().indexOf(point);
    }

    public DeviceOp onDevice(DeviceOp op) {
        return fitting.getPlacesCount() == 0
                ? op
                : op.toBuilder().setPoint(indexOnDevice(op.getPoint())).build();
    }

    /** The plan's index for one of the device's, or -1 for a point that the plan has no place for. */
    public int indexInPlan(int onDevice) {
        if (!fits() || fitting.getPlacesCount() == 0) {
            return fits() ? onDevice : -1;
        }
        return onDevice >= 0 && onDevice < fitting.getPlacesCount() ? fitting.getPlaces(onDevice) : -1;
    }

    public Map<Long, Long> expiries() {
        return Collections.unmodifiableMap(expiries);
    }

    public boolean hasExpiries() {
        return !expiries.isEmpty();
    }
}
