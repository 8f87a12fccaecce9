package org.rouse.shard.state;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.rouse.messages.Protos;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.PartId;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.Skipped;
import org.rouse.messages.proto.TxnId;
import org.rouse.shard.proto.Compared;
import org.rouse.shard.proto.EventDate;
import org.rouse.shard.proto.Expired;
import org.rouse.shard.proto.Fitting;
import org.rouse.shard.proto.HeardInPause;
import org.rouse.shard.proto.HoldDated;
import org.rouse.shard.proto.Joined;
import org.rouse.shard.proto.Numbered;
import org.rouse.shard.proto.PartsDated;
import org.rouse.shard.proto.PendingPart;
import org.rouse.shard.proto.Sampled;
import org.rouse.shard.proto.Served;
import org.rouse.shard.proto.TookOver;
import org.rouse.tuples.Age;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Extremes;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** Applies the facts about one device. */
final class DeviceFacts {
    /** Far more than a device has room for. Only a gateway that makes events up gets here. */
    private static final int MOST_TUPLES = 4_096;

    private DeviceFacts() {}

    /**
     * The device's snapshot takes in its pending parts, and the events that the leader has not just removed. Its readings stay until new
     * ones come, or a match that never ended would fire again.
     */
    static void join(ShardState state, Joined joined) {
        String name = joined.getDevice();
        DeviceState device = state.device(name);
        // A device that joins after a pause has gone on observing. Any other has lost its memory, or is new hardware.
        device.joinedBlind = state.factVersion >= 4 && device.incarnation > 0 && device.beforeResume == null;
        device.incarnation = Math.max(device.incarnation + 1, state.epoch.leastIncarnation());
        passALostCluster(state, name, device);
        device.mustJoin = false;
        device.mayDiffer = false;
        device.eventCheck = null;
        state.heard.forget(name);
        device.nonce = joined.getNonce();
        device.marked = joined.getMarked();
        device.leftStanding = device.fits() ? List.of() : device.leftStanding;
        device.loggedSample = 0;
        device.condition = Sample.Kind.FIT;
        if (state.factVersion < 3) {
            settleAll(state, name);
        } else if (device.fits()) {
            StrandedStages.joining(state, name);
            JoinSnapshots.takeInPending(device);
            if (state.factVersion < LeftOut.CATCH_UP_VERSION) {
                ReleasedHolds.leaveOutOfSnapshot(state, name);
            }
            JoinSnapshots.conform(state, name);
        }
        interruptHolds(state, name, false);
        restMomentary(state, name);
        for (Entry entry : state.shardBags.entries(name)) {
            if (state.factVersion < LastingEvents.FIRST_VERSION
                    && state.plan.role(name, entry.tuple()) == PointSpec.Role.EVENT) {
                state.take(name, entry.id());
            }
        }
    }

    /** A lost cluster with the same secrets has used the lower numbers, so its recorded frames would pass for new ones. */
    private static void passALostCluster(ShardState state, String name, DeviceState device) {
        DeviceSpec spec = state.plan.devices().get(name);
        Served served = spec == null ? null : state.served(spec.getCell());
        if (served != null && served.getInheritedIn() > 0 && state.epoch.number() == 0) {
            Epoch floors = new Epoch(served.getInheritedIn(), 0, null);
            device.incarnation = Math.max(device.incarnation, floors.leastIncarnation());
            device.nextNumber = Math.max(device.nextNumber, floors.leastPartNumber());
        }
    }

    static void compare(ShardState state, Compared compared) {
        DeviceState device = state.device(compared.getDevice());
        device.mayDiffer = !compared.getAgrees();
        if (compared.hasEvents()) {
            device.eventCheck = compared.getEvents();
        }
    }

    /** The device will tell of the readings after these, which may end a match that these began. */
    static void recall(ShardState state, String name) {
        for (HeardInPause.Sensor sensor :
                requireNonNull(state.device(name).beforeResume).getSensorsList()) {
            Entry reading = sensor.hasReading() ? Protos.entry(sensor.getReading()) : null;
            if (reading != null
                    && state.plan.role(name, reading.tuple()) == PointSpec.Role.SENSOR
                    && state.shardBags.entries(name).stream()
                            .noneMatch(entry ->
                                    entry.id() == reading.id() || entry.tuple().equals(reading.tuple()))) {
                state.shardBags.replace(name, reading);
            }
        }
    }

    /** A door's release, say, must not be played again to a device that has lost its memory. */
    private static void restMomentary(ShardState state, String name) {
        for (PointSpec point : requireNonNull(state.plan.devices().get(name)).getPointsList()) {
            if (point.getMomentary()) {
                Tuple rest = Tuple.point(point.getName(), Protos.value(point.getInitial()));
                DeviceState device = state.device(name);
                device.change(point.getName(), LoggedOutput::withoutHolds);
                if (state.shardBags.entries(name).stream()
                        .noneMatch(entry -> entry.tuple().equals(rest))) {
                    state.shardBags.replace(name, new Entry(DeviceTupleIds.put(device.nextNumber++, 0), rest));
                }
            }
        }
    }

    static void sample(ShardState state, Sampled sampled) {
        DeviceState device = state.device(sampled.getDevice());
        Sample sample = sampled.getSample();
        boolean recovers = SensorTrust.endsAGap(state, sampled);
        device.loggedSample = sample.getNumber();
        device.silentBeforeMark = false;
        device.skipped = null;
        // A device that has had power all along has timed its events itself. Of one that has not, nobody knows their
        // age.
        boolean lostCount = device.outageUs > 0 && DeviceState.followsARestart(sample);
        device.untimedOutage &=
                sample.hasAfterPreviousMs() || (sample.getKind() != Sample.Kind.BOOT && !device.expiries.isEmpty());
        device.sampledUs = sampled.getTakenSteadyUs();
        device.looselyDated = sample.hasAfterPreviousMs();
        // A date that is counted on from before an outage leaves that out, unlike one that is counted back.
        long leftOutUs = state.factVersion >= 5 && device.looselyDated ? device.outageUs : 0;
        device.lateByUs = (sample.getMayBeOlderMs() + leftOutUs / 1_000) * 1_000L;
        if (state.factVersion < 3) {
            long unseenUs = lostCount ? device.outageUs : 0;
            device.expiries.replaceAll((id, atUs) -> atUs - unseenUs);
            device.sampledUs -= sample.hasAfterPreviousMs() ? unseenUs : 0;
            device.outageUs = 0;
        } else if (!sample.hasAfterPreviousMs() && (lostCount || device.expiries.isEmpty())) {
            device.outageUs = 0;
        }
        if (state.factVersion >= 4 || (state.factVersion == 3 && !device.looselyDated)) {
            state.shardBags.feed().dateFact(device.sampledUs);
            state.shardBags.feed().doubtDate((int) Math.min(device.lateByUs / 1_000, Integer.MAX_VALUE));
        }
        state.staged.sweep(sampled.getDevice());
        if (sample.getKind() == Sample.Kind.BOOT) {
            interruptHolds(state, sampled.getDevice(), sample.getHoldsGoOn());
        }
        boolean skipsReadings = DeviceState.tellsOfSkippedReadings(
                state.plan.devices().get(sampled.getDevice()), sample, state.factVersion);
        DeviceSpec spec = state.plan.devices().get(sampled.getDevice());
        boolean skipsOnePoint = skipsReadings && state.factVersion >= 7 && spec != null && WiredSpecs.isWired(spec);
        if (spec != null && skipsOnePoint && observes(state, sampled.getDevice())) {
            state.shardBags.noteGap(
                    sampled.getDevice(),
                    ShardBags.PASSED_OVER + spec.getPoints(sample.getPoint()).getName(),
                    state.factVersion);
        }
        if ((sample.getKind() == Sample.Kind.BOOT
                        || sample.getFollowsGap()
                        || (skipsReadings && !skipsOnePoint)
                        || recovers)
                && observes(state, sampled.getDevice())) {
            boolean wentOnObserving = state.factVersion >= 4
                    && sample.getKind() == Sample.Kind.BOOT
                    && sample.getNumber() == 1
                    && !device.joinedBlind;
            state.shardBags.noteGap(
                    sampled.getDevice(),
                    wentOnObserving ? ShardBags.UNFOLLOWED : ShardBags.ALL_POINTS,
                    state.factVersion);
        }
        switch (sample.getKind()) {
            case READING -> read(state, sampled.getDevice(), device, sample);
            case BOOT -> device.condition = Sample.Kind.FIT;
            case FIT, UNFIT, OVERRIDDEN, LOW_BATTERY -> device.condition = sample.getKind();
            case OVERFLOW ->
                device.overflows +=
                        skipsReadings || DeviceState.tellsOfDroppedEvents(sample, state.factVersion) ? 0 : 1;
            case NO_READING -> loseReading(state, sampled.getDevice(), device, sample);
            case UNRECOGNIZED -> {}
        }
        if (lostCount && state.factVersion >= 3) {
            device.expiries.replaceAll((id, atUs) -> 0L);
        }
    }

    private static void read(ShardState state, String name, DeviceState device, Sample sample) {
        DeviceSpec spec = requireNonNull(state.plan.devices().get(name));
        if (sample.getPoint() < 0 || sample.getPoint() >= spec.getPointsCount() || !sample.hasValue()) {
            return;
        }
        PointSpec point = spec.getPoints(sample.getPoint());
        Entry entry = new Entry(
                DeviceTupleIds.sampled(device.incarnation, sample.getNumber()),
                Tuple.point(point.getName(), Protos.value(sample.getValue())));
        if (point.getRole() == PointSpec.Role.SENSOR) {
            state.shardBags.replace(name, entry);
            if (sample.hasSkipped()) {
                Skipped summary = sample.getSkipped();
                device.skipped = new SkippedReadings(
                        point.getName(),
                        new Extremes(Protos.value(summary.getLeast()), Protos.value(summary.getGreatest())),
                        DeviceTupleIds.sampled(device.incarnation, sample.getNumber() - summary.getCount()),
                        device.sampledUs - summary.getSpanMs() * 1000L);
            }
            if (device.unreadable.contains(point.getName()) && state.factVersion >= 3) {
                state.shardBags.noteGap(name, point.getName(), state.factVersion);
            }
            if (!device.unreadable.isEmpty()) {
                device.unreadable = device.unreadable.stream()
                        .filter(other -> !other.equals(point.getName()))
                        .toList();
            }
        } else if (point.getRole() == PointSpec.Role.ACTUATOR && state.factVersion >= 3) {
            device.changeOutputs(output -> output.reported(entry.tuple().get(1), device.sampledUs));
            state.shardBags.touch(name);
        } else if (point.getRole() == PointSpec.Role.EVENT
                && requireNonNull(state.shardBags.bag(name)).size() >= MOST_TUPLES) {
            device.overflows++;
        } else if (point.getRole() == PointSpec.Role.EVENT) {
            addEvent(state, name, entry, dateOf(device, sample));
            if (point.getExpiresMs() > 0) {
                device.expiries.put(
                        entry.id(), device.sampledUs + (point.getExpiresMs() - sample.getUnsureMs()) * 1000);
            }
        }
    }

    /** With every doubt, however small. */
    private static EventDate dateOf(DeviceState device, Sample sample) {
        long likelyUs = device.sampledUs - Integer.toUnsignedLong(sample.getMadeEarlierMs()) * 1_000;
        long outageUs = device.looselyDated ? device.outageUs : 0;
        return EventDate.newBuilder()
                .setLikelySteadyUs(likelyUs)
                .setDoubtUs(outageUs + Math.max(sample.getMayBeOlderMs(), sample.getUnsureMs()) * 1_000L)
                .build();
    }

    static void addEvent(ShardState state, String name, Entry event, EventDate date) {
        boolean isStored = state.factVersion >= EventDates.FIRST_VERSION;
        if (isStored) {
            state.shardBags.feed().dateEvent(date);
        }
        state.shardBags.add(name, event);
        state.shardBags.eventDates().note(name, event.id(), date, isStored);
    }

    static void expire(ShardState state, Expired expired) {
        state.device(expired.getDevice()).lastExpired = expired.getId();
        state.take(expired.getDevice(), expired.getId());
    }

    private static void interruptHolds(ShardState state, String name, boolean briefOnesGoOn) {
        DeviceState device = state.device(name);
        if (!device.holds().isEmpty()) {
            device.changeOutputs(
                    output -> output.interrupted(number -> briefOnesGoOn || device.pending.containsKey(number)));
            state.shardBags.touch(name);
        }
    }

    /** The site no longer has the device. */
    static void forget(ShardState state, String name) {
        settleAll(state, name);
        HealthFacts.forget(state, name);
        state.serviceMarks.forget(name);
        DeviceState device = state.device(name);
        device.expiries.clear();
        device.changeOutputs(LoggedOutput::withoutHolds);
        device.fitting = Fitting.getDefaultInstance();
    }

    private static void loseReading(ShardState state, String name, DeviceState device, Sample sample) {
        DeviceSpec spec = requireNonNull(state.plan.devices().get(name));
        if (sample.getPoint() < 0
                || sample.getPoint() >= spec.getPointsCount()
                || spec.getPoints(sample.getPoint()).getRole() != PointSpec.Role.SENSOR) {
            return;
        }
        String point = spec.getPoints(sample.getPoint()).getName();
        device.unreadable = Stream.concat(device.unreadable.stream(), Stream.of(point))
                .distinct()
                .toList();
        for (Entry entry : state.shardBags.entries(name)) {
            if (entry.tuple().get(0).equals(Value.of(point))) {
                state.shardBags.remove(name, entry.id());
            }
        }
    }

    private static boolean observes(ShardState state, String name) {
        DeviceSpec spec = state.plan.devices().get(name);
        return spec != null
                && spec.getPointsList().stream()
                        .anyMatch(point ->
                                point.getRole() == PointSpec.Role.SENSOR || point.getRole() == PointSpec.Role.EVENT);
    }

    /** Takes in a hold or a release, and forgets the device's brief holds that are surely over. */
    static void hold(ShardState state, Op op, long steadyUs) {
        if (state.plan.role(op.getBag(), Protos.tuple(op.getEntry().getTuple())) == PointSpec.Role.ACTUATOR) {
            DeviceState device = state.device(op.getBag());
            long overUs = steadyUs - (state.factVersion >= 4 ? ActuatorHolds.BRIEF_MAY_LAG_US : 0);
            device.changeOutputs(output -> output.without(hold -> ActuatorHolds.isBrief(hold)
                    && ActuatorHolds.endsUs(hold, steadyUs) <= overUs
                    && !(state.factVersion >= 3
                            && device.pending.containsKey(hold.getOp().getNumber()))));
            boolean wired =
                    WiredSpecs.isWired(requireNonNull(state.plan.devices().get(op.getBag())));
            device.change(Ops.point(op), output -> output.afterHold(op, steadyUs, wired));
            if (state.factVersion < 3) {
                device.changeOutputs(output -> output.dated(op.getEntry().getId(), steadyUs));
            }
            state.shardBags.touch(op.getBag());
        }
    }

    static void dateHold(ShardState state, HoldDated dated) {
        state.device(dated.getDevice()).changeOutputs(output -> output.dated(dated.getId(), dated.getSteadyUs()));
        state.shardBags.touch(dated.getDevice());
    }

    static void number(ShardState state, Numbered numbered) {
        for (PartId part : numbered.getPartsList()) {
            DeviceState device = state.device(part.getDevice());
            device.nextNumber = Math.max(device.nextNumber, part.getNumber() + 1);
        }
    }

    static void pend(ShardState state, String name, PendingPart part) {
        state.device(name).pending.put(part.getNumber(), part);
        state.pending
                .computeIfAbsent(part.getTxn(), txn -> new LinkedHashSet<>())
                .add(name);
    }

    static void dateParts(ShardState state, PartsDated dated) {
        for (TxnId txn : dated.getTxnsList()) {
            for (String name : state.pending.getOrDefault(txn, Set.of())) {
                state.device(name)
                        .pending
                        .replaceAll((number, part) -> part.getTxn().equals(txn) && !part.hasCommittedSteadyUs()
                                ? part.toBuilder()
                                        .setCommittedSteadyUs(dated.getSteadyUs())
                                        .build()
                                : part);
            }
        }
    }

    static void settle(ShardState state, String name, long number) {
        PendingPart part = state.device(name).pending.remove(number);
        if (part != null) {
            Set<String> waiting = requireNonNull(state.pending.get(part.getTxn()));
            waiting.remove(name);
            if (waiting.isEmpty()) {
                state.pending.remove(part.getTxn());
            }
            state.staged.sweep(name);
        }
    }

    static void settleAll(ShardState state, String name) {
        List.copyOf(state.device(name).pending.keySet()).forEach(number -> settle(state, name, number));
    }

    /** Events expire by the most that they can have aged. A date that is behind tells too little, so their devices refuse them too. */
    static void ageEvents(ShardState state, Age missed) {
        for (DeviceState device : state.devices.values()) {
            device.expiries.replaceAll((id, dueUs) -> missed.mayReach(dueUs) ? 0 : dueUs - missed.mostUs());
        }
    }

    static void noteOutage(ShardState state, TookOver tookOver) {
        long byUs = tookOver.getOutageUs();
        if (byUs < 0) {
            state.devices.values().forEach(device -> device.untimedOutage = true);
        } else if (byUs > 0 || tookOver.getAfterOutage()) {
            for (DeviceState device : state.devices.values()) {
                device.outageUs += Math.max(1, state.factVersion >= 5 ? tookOver.getOutageByDateUs() : byUs);
                if (state.factVersion < 3) {
                    device.changeOutputs(output -> output.mapHolds(hold -> hold.toBuilder()
                            .setSinceSteadyUs(hold.getSinceSteadyUs() - byUs)
                            .build()));
                }
            }
        }
    }
}
