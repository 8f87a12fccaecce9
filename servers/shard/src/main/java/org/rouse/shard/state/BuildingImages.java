package org.rouse.shard.state;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.BuildingImage;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.StoreBagSpec;
import org.rouse.messages.proto.Unit;
import org.rouse.messages.proto.Verb;
import org.rouse.shard.proto.Disabled;
import org.rouse.shard.proto.Holding;
import org.rouse.shard.proto.Mark;
import org.rouse.shard.proto.Served;
import org.rouse.shard.proto.StagedPart;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;
import org.rouse.tuples.HoldTerms;

/** What a backup keeps of a shard. */
public final class BuildingImages {
    private BuildingImages() {}

    /** {@code stores} shares its tuples with the bags, since they never change. */
    public record Moment(BuildingImage image, Map<String, List<Entry>> stores) {}

    /** What a commit still owes after {@code then} is in it as if carried out, so that the commit is whole. */
    public static Moment of(ShardState state, long steadyUs, LongSupplier storeIds) {
        List<StagedPart> owed = state.staged.all().stream()
                .filter(part -> part.getOpsCount() > 0)
                .toList();
        if (owed.isEmpty()) {
            return of(state, steadyUs);
        }
        Set<String> changing = owed.stream()
                .flatMap(part -> part.getOpsList().stream())
                .map(Op::getBag)
                .collect(Collectors.toSet());
        ShardState later = StateImages.copy(state, changing::contains);
        later.staged.forgetAll();
        for (StagedPart part : owed) {
            DeviceState device = later.plan.devices().containsKey(part.getBag()) ? later.device(part.getBag()) : null;
            for (Op op : part.getOpsList()) {
                Op.Builder now = op.toBuilder().clearStage().clearNumber();
                if (op.getVerb() != Verb.GET) {
                    now.getEntryBuilder()
                            .setId(device == null ? storeIds.getAsLong() : DeviceTupleIds.put(device.nextNumber++, 0));
                }
                TransactionFacts.commit(
                        later, part.getStage().getTxn(), null, List.of(now.build()), part.getUrgency(), steadyUs, true);
            }
        }
        return of(later, steadyUs);
    }

    /** What its operators have ordered or have yet to see, and a floor for its epoch. */
    public static BuildingImage.Oversight oversight(ShardState state, long steadyUs) {
        BuildingImage.Oversight.Builder oversight = BuildingImage.Oversight.newBuilder()
                .setEpoch(state.cells.values().stream()
                        .mapToInt(Served::getEpoch)
                        .reduce(state.epoch.number(), Math::max));
        for (Disabled order : state.notes.disabled(steadyUs)) {
            oversight
                    .addDisabledBuilder()
                    .setRule(order.getRule())
                    .setLeftUs(order.getUntilSteadyUs() - steadyUs)
                    .setBy(order.getBy());
        }
        state.alarms.writeTo(oversight);
        return oversight.build();
    }

    private static Moment of(ShardState state, long steadyUs) {
        BuildingImage.Builder image =
                BuildingImage.newBuilder().setBuilding(state.plan.source().getBuilding());
        Map<String, List<Entry>> stores = new LinkedHashMap<>();
        for (StoreBagSpec spec : state.plan.source().getBagsList()) {
            stores.put(spec.getName(), state.shelves.entries(spec.getName()));
        }
        state.plan.devices().values().forEach(device -> image.addDevices(of(state, device, steadyUs)));
        for (Mark mark : state.marks.values()) {
            if (mark.getFired()) {
                image.addFiredBuilder().setRule(mark.getRule()).setSignature(mark.getSignature());
            }
        }
        return new Moment(image.build(), stores);
    }

    /** A timed hold goes on from a restore for what is left of it now, since nothing says how long the backup has lain. */
    private static Op remainder(Holding hold, long steadyUs) {
        return ActuatorHolds.isTimed(hold)
                ? hold.getOp().toBuilder()
                        .setLastsMs(
                                HoldTerms.leftOfLong((ActuatorHolds.endsUs(hold, steadyUs) - steadyUs + 999) / 1000))
                        .build()
                : hold.getOp();
    }

    /** A brief hold ends when its device joins again, as every device does after a restore. */
    static boolean outlastsAJoin(Holding hold, long steadyUs) {
        return !ActuatorHolds.isBrief(hold) && ActuatorHolds.endsUs(hold, steadyUs) > steadyUs;
    }

    private static BuildingImage.Device.Builder of(ShardState state, DeviceSpec spec, long steadyUs) {
        String name = spec.getName();
        BuildingImage.Device.Builder device = BuildingImage.Device.newBuilder()
                .setUnit(Unit.newBuilder()
                        .setDevice(name)
                        .setReplacements(spec.getReplacements())
                        .setCell(spec.getCell())
                        .setAddress(spec.getAddress()))
                .setIncarnation(state.device(name).incarnation)
                .addAllHolds(state.device(name).holds().stream()
                        .filter(hold -> outlastsAJoin(hold, steadyUs))
                        .map(hold -> remainder(hold, steadyUs))
                        .toList());
        if (state.device(name).fitting.hasNameplate()) {
            device.setNameplate(state.device(name).fitting.getNameplate());
        }
        for (Entry entry : state.shelves.entries(name)) {
            if (state.plan.role(name, entry.tuple()) != PointSpec.Role.EVENT) {
                device.addEntries(Protos.data(entry));
            }
        }
        return device;
    }
}
