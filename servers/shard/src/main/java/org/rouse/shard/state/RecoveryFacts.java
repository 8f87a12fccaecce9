package org.rouse.shard.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.BuildingImage;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.EntryData;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Pause;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.StorePage;
import org.rouse.rules.Names;
import org.rouse.shard.proto.Fitted;
import org.rouse.shard.proto.HeardInPause;
import org.rouse.shard.proto.Holding;
import org.rouse.shard.proto.Mending;

/** Applies an operator's orders. */
final class RecoveryFacts {
    private RecoveryFacts() {}

    static void mend(ShardState state, Mending mending) {
        if (mending.getOrder().hasLoadPage()) {
            if (mending.getOrder().getLoadPage().getNumber() == 0) {
                LoopRests.keepOwn(state, mending.getSteadyUs());
            }
            load(state, mending.getOrder().getLoadPage());
            return;
        }
        if (mending.getOrder().hasPass()) {
            pass(state, new Epoch(mending.getOrder().getPass(), 0, null), mending.getLogTerm());
            return;
        }
        if (mending.getOrder().hasOweLoad()) {
            state.epoch = state.epoch.withLoadOwed(mending.getOrder().getOweLoad());
            if (!state.epoch.isHalfRestored()
                    && requireNonNull(state.epoch.pause()).getOthersLoading()) {
                state.epoch = withOthersLoading(state.epoch.loadedAt(mending.getSteadyUs()), false);
            }
            if (mending.getEmptiesClock()) {
                state.shardBags.reset(Names.CLOCK);
            }
            return;
        }
        Epoch epoch = state.epoch;
        if (mending.getOrder().hasPause()) {
            Pause pause = mending.getOrder().getPause();
            int number = Math.max(pause.getEpoch(), epoch.number() + 1);
            epoch = new Epoch(
                    number,
                    epoch.termOffset(),
                    pause.toBuilder()
                            .setEpoch(number)
                            .setPagesLoaded(epoch.pagesLoaded())
                            .setLoadOwed(epoch.owesLoad())
                            .addAllDroppedHolds(epoch.droppedHolds())
                            .build());
            begin(state, epoch);
            state.plan
                    .devices()
                    .values()
                    .forEach(device -> LastingEvents.doubt(state, device, mending.getLiftsAlarmIds()));
        } else if (mending.getOrder().hasLoad()) {
            List<Op> held = new ArrayList<>(epoch.droppedHolds());
            state.roll().forEach(device -> device.holds().stream()
                    .filter(hold -> state.factVersion >= 5 || !ActuatorHolds.isBrief(hold))
                    .filter(hold -> ActuatorHolds.endsUs(hold, mending.getSteadyUs()) > mending.getSteadyUs())
                    .map(Holding::getOp)
                    .forEach(held::add));
            load(state, mending.getOrder().getLoad(), mending.getSteadyUs());
            if (mending.getNotesUnjudged()) {
                UnknownHealth.noteAll(state);
                epoch = withOthersLoading(epoch.loadedAt(mending.getSteadyUs()), state.factVersion >= 5);
            }
            epoch = epoch.withPagesLoaded(0).withLoadOwed(false);
            if (state.factVersion >= 3) {
                epoch = epoch.withDroppedHolds(
                        held.stream().filter(hold -> isDropped(state, hold)).toList());
            }
        } else {
            epoch = new Epoch(epoch.number(), epoch.termOffset(), null);
            if (state.factVersion >= 3) {
                state.roll().forEach(RecoveryFacts::keepWhatWasHeard);
            }
            state.devices.values().forEach(device -> device.heardInPause = null);
            for (String device : state.plan.devices().keySet()) {
                fence(state, device, epoch.leastIncarnation());
            }
            if (state.factVersion >= 3) {
                state.rules.changeAll(rule -> rule.resume(mending.getSteadyUs(), state.factVersion));
            }
        }
        if (mending.getLiftsAlarmIds()) {
            liftAlarmIds(state, epoch);
            Pause pause = epoch.pause();
            if (state.factVersion >= 5 && pause != null) {
                // A restore takes the other sites back too.
                StrandedStages.dropWhatMayHaveRun(
                        state,
                        mending.getOrder().hasLoad() ? List.of() : state.parcels.takeHeld(),
                        pause.getSinceWallUs());
            }
        }
        state.epoch = inANewTerm(epoch, epoch, mending.getLogTerm());
    }

    private static Epoch withOthersLoading(Epoch epoch, boolean are) {
        return new Epoch(
                epoch.number(),
                epoch.termOffset(),
                requireNonNull(epoch.pause()).toBuilder().setOthersLoading(are).build());
    }

    private static void liftAlarmIds(ShardState state, Epoch floors) {
        state.alarms.startAbove(floors.number());
        if (state.factVersion >= RaisedAlarms.LIVES_VERSION) {
            state.conditions.startAbove(floors.number());
        }
    }

    /** The leader starts afresh after each order, and must not give out its ids again. */
    private static Epoch inANewTerm(Epoch epoch, Epoch floors, long logTerm) {
        return new Epoch(epoch.number(), Math.max(epoch.termOffset() + 1, floors.leastTerm() - logTerm), epoch.pause());
    }

    /** A device that goes on in its incarnation keeps its numbers, since they are how a log that has lost its end is found out. */
    private static void pass(ShardState state, Epoch floors, long logTerm) {
        for (DeviceState device : state.devices.values()) {
            if (state.epoch.pause() != null || device.mustJoin) {
                device.nextNumber = Math.max(device.nextNumber, floors.leastPartNumber());
            }
        }
        liftAlarmIds(state, floors);
        state.epoch = inANewTerm(state.epoch, floors, logTerm);
    }

    /** Moves the device's incarnation past the one that it has, so that it counts for nothing until it joins again. */
    static void fence(ShardState state, String name, int leastIncarnation) {
        DeviceState device = state.device(name);
        device.incarnation = Math.max(device.incarnation + 1, leastIncarnation);
        device.mustJoin = true;
        device.loggedSample = 0;
    }

    private static void keepWhatWasHeard(DeviceState device) {
        if (device.heardInPause != null) {
            device.beforeResume = device.heardInPause;
        } else if (!device.mustJoin && device.incarnation > 0) {
            device.beforeResume = HeardInPause.newBuilder()
                    .setIncarnation(device.incarnation)
                    .setUpTo(device.loggedSample)
                    .build();
        }
    }

    private static boolean isDropped(ShardState state, Op hold) {
        DeviceState device = state.devices.get(hold.getBag());
        return device != null
                && device.holds().stream()
                        .map(Holding::getOp)
                        .noneMatch(kept -> Ops.replaces(kept, hold)
                                && kept.getEntry()
                                        .getTuple()
                                        .equals(hold.getEntry().getTuple())
                                && (kept.getLastsMs() == 0
                                        || kept.getEntry().getId()
                                                == hold.getEntry().getId()));
    }

    private static void begin(ShardState state, Epoch epoch) {
        state.devices.values().forEach(device -> {
            device.nextNumber = Math.max(device.nextNumber, epoch.leastPartNumber());
            device.mayDiffer = state.factVersion >= 4;
        });
        state.shardBags.feed().startAfresh(epoch.leastFeedCursor());
    }

    /** The first page empties the store bags. Whatever the site in force has no place for is passed over. */
    private static void load(ShardState state, StorePage page) {
        if (page.getNumber() == 0) {
            state.parcels.forgetAll();
            state.plan.source().getBagsList().forEach(bag -> state.shardBags.reset(bag.getName()));
        } else if (page.getNumber() != state.epoch.pagesLoaded()) {
            return;
        }
        for (StorePage.Bag bag : page.getBagsList()) {
            if (bag.getKept()) {
                makeRoomFor(state, bag.getName());
            }
            if (state.plan.stores().contains(bag.getName())) {
                for (EntryData entry : bag.getEntriesList()) {
                    // An apply between two pages may have made the bag afresh, with tuples of its own.
                    state.shardBags.remove(bag.getName(), entry.getId());
                    state.shardBags.add(bag.getName(), Protos.entry(entry));
                }
            }
        }
        page.getAnswersList().forEach(state.unapplied::restore);
        page.getParcelsList().forEach(state.parcels::add);
        state.epoch = state.epoch.withPagesLoaded(page.getNumber() + 1);
    }

    /** The site's files lack a bag that was kept, so their plan does too. */
    private static void makeRoomFor(ShardState state, String kept) {
        if (state.plan.source().getVersion() > 0 && state.shardBags.bag(kept) == null) {
            BuildingPlan.Builder plan = state.plan.source().toBuilder();
            plan.addBagsBuilder().setName(kept).setKept(true);
            Installation.install(state, new Plan(plan.build(), state.plan), false);
        }
    }

    private static void load(ShardState state, BuildingImage image, long steadyUs) {
        SavedStages stages = new SavedStages(state, image);
        for (BuildingImage.Device device : image.getDevicesList()) {
            if (state.plan.devices().containsKey(device.getUnit().getDevice())) {
                load(state, device.getUnit().getDevice(), stages.asItWas(device), steadyUs);
            }
        }
        image.getOversight().getStandingList().forEach(saved -> DroppedOutputs.restore(state, saved));
        for (BuildingImage.Surplus surplus : image.getOversight().getSurplusesList()) {
            if (state.plan.devices().containsKey(surplus.getDevice())) {
                state.device(surplus.getDevice())
                        .changeOutputs(output -> output.shortened(surplus.getId(), surplus.getMs()));
            }
        }
        state.devices.values().forEach(device -> device.knowsShown = false);
        image.getOversight().getHealthList().forEach(entry -> HealthFacts.restore(state, entry, steadyUs));
        if (image.getOversight().hasHighestIncarnation()) {
            UnitCounters.restore(state, image.getOversight().getHighestIncarnation());
        }
        image.getOversight().getDisabledList().forEach(order -> state.notes.restore(order, steadyUs));
        state.serviceMarks.restore(image.getOversight(), state.plan, steadyUs);
        AlarmBackups.restore(state, image.getOversight(), steadyUs);
        ClockFacts.restore(state, image.getOversight().getShownMinute());
        Pause pause = state.epoch.pause();
        stages.restore(state, steadyUs, pause == null ? 0 : pause.getSinceWallUs());
        state.parcels.setReceipts(image.getReceiptsList());
        state.rules.restore(image, state.plan, steadyUs, state.factVersion);
        LoopRests.restore(state, image.getOversight(), steadyUs);
    }

    private static void load(ShardState state, String name, BuildingImage.Device image, long steadyUs) {
        DeviceState device = state.device(name);
        // A shard that has seen this incarnation knows better than the backup which events still wait.
        boolean keepsEvents = state.factVersion >= LastingEvents.CHECKED_VERSION;
        boolean takesEvents = keepsEvents && device.incarnation < image.getIncarnation();
        // A backup does not say which join a later incarnation was given to.
        device.marked &= device.incarnation >= image.getIncarnation();
        device.incarnation = Math.max(device.incarnation, image.getIncarnation());
        device.eventCheck = takesEvents ? null : device.eventCheck;
        LastingEvents.doubt(state, requireNonNull(state.plan.devices().get(name)), true);
        device.mayDiffer = state.factVersion >= 4;
        ResumedSensors.restored(state, name);
        device.outputs = LoggedOutput.restore(List.of(), image.getSafetyCommandsList());
        device.changeOutputs(output -> output.shifted(steadyUs));
        if (state.factVersion >= 3) {
            JoinSnapshots.leaveOutPending(device);
        }
        if (image.hasNameplate() && !device.fitting.hasNameplate()) {
            ConfigurationCheck.fit(
                    state,
                    Fitted.newBuilder()
                            .setDevice(name)
                            .setNameplate(image.getNameplate())
                            .build());
        }
        image.getHoldsList().forEach(hold -> DeviceFacts.hold(state, hold, steadyUs));
        if (keepsEvents && !takesEvents) {
            state.shardBags.resetButFor(name, entry -> state.plan.role(name, entry.tuple()) == PointSpec.Role.EVENT);
        } else {
            device.expiries.clear();
            state.shardBags.reset(name);
        }
        for (EntryData entry : image.getEntriesList()) {
            PointSpec.Role role = state.plan.role(name, Protos.tuple(entry.getTuple()));
            if (role != null && (role != PointSpec.Role.EVENT || takesEvents)) {
                state.shardBags.add(name, Protos.entry(entry));
                state.shardBags.eventDates().restore(image, name, entry.getId());
            }
        }
    }
}
