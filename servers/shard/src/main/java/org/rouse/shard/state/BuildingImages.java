package org.rouse.shard.state;

import org.rouse.messages.Protos;
import org.rouse.messages.proto.BuildingImage;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Unit;
import org.rouse.shard.proto.Disabled;
import org.rouse.shard.proto.Holding;
import org.rouse.shard.proto.Served;
import org.rouse.tuples.Entry;
import org.rouse.tuples.HoldTerms;

/** What a backup keeps of a shard, but for its store bags. */
final class BuildingImages {
    private BuildingImages() {}

    /** What its operators have ordered or have yet to see, its devices' health, and floors for its counters. */
    static BuildingImage.Oversight oversight(ShardState state, long term, long steadyUs) {
        long partNumber = state.devices.values().stream()
                .mapToLong(DeviceState::nextNumber)
                .reduce(0, Math::max);
        BuildingImage.Oversight.Builder oversight = BuildingImage.Oversight.newBuilder()
                .setEpoch(state.cells.values().stream()
                        .mapToInt(Served::getEpoch)
                        .reduce(Math.max(state.epoch.number(), Epoch.above(term, partNumber)), Math::max));
        for (Disabled order : state.notes.disabled(steadyUs)) {
            oversight
                    .addDisabledBuilder()
                    .setRule(order.getRule())
                    .setLeftUs(order.getUntilSteadyUs() - steadyUs)
                    .setBy(order.getBy());
        }
        state.serviceMarks.saveTo(oversight, steadyUs);
        AlarmBackups.save(state, oversight, steadyUs);
        state.rules.all().forEach(rule -> rule.saveWaits(oversight, steadyUs));
        LoopRests.save(state, oversight, steadyUs);
        DroppedOutputs.writeTo(state, oversight);
        state.shardBags.entries(state.plan.health()).stream()
                .filter(entry -> !UnknownHealth.isOne(entry))
                .forEach(entry -> oversight.addHealth(Protos.data(entry)));
        oversight.setHighestIncarnation(UnitCounters.highest(state).getIncarnation());
        oversight.setShownMinute((int) ClockFacts.shownMinute(state));
        state.plan.devices().keySet().forEach(name -> addSurpluses(oversight, name, state.device(name), steadyUs));
        return oversight.build();
    }

    private static void addSurpluses(
            BuildingImage.Oversight.Builder oversight, String name, DeviceState device, long steadyUs) {
        for (Holding hold : device.holds()) {
            if (ActuatorHolds.isTimed(hold) && ActuatorHolds.outlastsAJoin(hold, steadyUs)) {
                long leftMs = ActuatorHolds.leftMs(hold, steadyUs);
                long surplusMs = HoldTerms.leftOfLong(leftMs) - leftMs;
                if (surplusMs > 0) {
                    oversight
                            .addSurplusesBuilder()
                            .setDevice(name)
                            .setId(ActuatorHolds.id(hold))
                            .setMs((int) surplusMs);
                }
            }
        }
    }

    static BuildingImage.Builder of(ShardState state, long steadyUs) {
        BuildingImage.Builder image = BuildingImage.newBuilder()
                .setBuilding(state.plan.source().getBuilding())
                .addAllReceipts(state.parcels.receipts());
        state.plan.devices().values().forEach(device -> image.addDevices(of(state, device, steadyUs)));
        state.rules.all().forEach(rule -> rule.saveMatch(image));
        return image;
    }

    static BuildingImage.Device.Builder of(ShardState state, DeviceSpec spec, long steadyUs) {
        String name = spec.getName();
        BuildingImage.Device.Builder device = BuildingImage.Device.newBuilder()
                .setUnit(Unit.newBuilder()
                        .setDevice(name)
                        .setReplacements(spec.getReplacements())
                        .setCell(spec.getCell())
                        .setAddress(spec.getAddress()))
                .setIncarnation(state.device(name).incarnation);
        state.device(name).outputs.forEach(output -> output.saveTo(device, steadyUs));
        if (state.device(name).fitting.hasNameplate()) {
            device.setNameplate(state.device(name).fitting.getNameplate());
        }
        for (Entry entry : state.shardBags.entries(name)) {
            if (state.plan.role(name, entry.tuple()) != PointSpec.Role.EVENT
                    || (state.factVersion >= LastingEvents.CHECKED_VERSION
                            && LastingEvents.isOne(state, spec, entry))) {
                device.addEntries(Protos.data(entry));
                state.shardBags.eventDates().saveTo(device, name, entry.id(), steadyUs);
            }
        }
        return device;
    }
}
