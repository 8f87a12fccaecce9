package org.rouse.shard.state;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.StoreBagSpec;
import org.rouse.rules.Names;
import org.rouse.tuples.Bag;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;

/** Moves a shard to a new version of the site. Bags, devices and rules that stay keep their state. */
final class Installation {
    private Installation() {}

    static void install(ShardState state, Plan plan) {
        Plan old = state.plan;
        state.plan = plan;
        state.roll = null;
        state.shelves.exported = plan.exported();
        state.shelves.weighAgain();

        state.shelves
                .bags
                .keySet()
                .removeIf(bag -> plan.owns(bag)
                        ? old.stores().contains(bag) != plan.stores().contains(bag)
                        : !plan.imports(bag));
        List.of(Names.CLOCK, Names.ALARMS, plan.health())
                .forEach(bag -> state.shelves.bags.putIfAbsent(bag, new Bag()));
        state.rests.keySet().retainAll(plan.rules().keySet());
        state.moments.keySet().retainAll(plan.rules().keySet());
        state.marks.keySet().retainAll(plan.rules().keySet());
        for (StoreBagSpec bag : plan.source().getBagsList()) {
            if (state.shelves.bag(bag.getName()) == null) {
                state.shelves.reset(bag.getName().intern());
                for (int index = 0; index < bag.getHoldsCount(); index++) {
                    state.shelves.add(
                            bag.getName(), new Entry(firstId(plan, index), Protos.tuple(bag.getHolds(index))));
                }
            }
        }
        for (String name : old.devices().keySet()) {
            if (!plan.devices().containsKey(name)) {
                DeviceFacts.settleAll(state, name);
                HealthFacts.forget(state, name);
                state.device(name).expiries.clear();
                state.device(name).holds.clear();
            }
        }
        plan.devices().values().forEach(device -> install(state, old, device));
        plan.exported().stream().filter(bag -> !old.exported().contains(bag)).forEach(state.shelves::feedWhole);
        state.staged.followPlan();
    }

    private static void install(ShardState state, Plan old, DeviceSpec device) {
        String name = device.getName();
        DeviceSpec before = old.devices().get(name);
        if (before != null && before.getReplacements() != device.getReplacements()) {
            MendingFacts.fence(state, name, 0);
        }
        if (before != null && before.getPointsList().equals(device.getPointsList())) {
            return;
        }
        state.devices.computeIfAbsent(name, any -> DeviceState.unheard());
        state.device(name).nextNumber = Math.max(state.device(name).nextNumber, state.epoch.leastPartNumber());
        state.shelves.bags.putIfAbsent(name, new Bag());
        state.device(name)
                .holds
                .removeIf(hold ->
                        state.plan.role(name, Protos.tuple(hold.getEntry().getTuple())) != PointSpec.Role.ACTUATOR);
        for (Entry entry : state.shelves.entries(name)) {
            if (old.role(name, entry.tuple()) != state.plan.role(name, entry.tuple())) {
                state.take(name, entry.id());
            }
        }
        for (int index = 0; index < device.getPointsCount(); index++) {
            PointSpec point = device.getPoints(index);
            boolean commanded = point.getRole() == PointSpec.Role.ACTUATOR || point.getRole() == PointSpec.Role.SLOT;
            if (commanded && point.hasInitial()) {
                Tuple tuple = Tuple.point(point.getName(), Protos.value(point.getInitial()));
                if (old.role(name, tuple) != point.getRole()) {
                    state.shelves.add(name, new Entry(unusedId(state, name, index), tuple));
                }
            }
        }
    }

    /** Points that an edit has moved may still hold the tuple of this index. */
    private static long unusedId(ShardState state, String device, int point) {
        Bag bag = requireNonNull(state.shelves.bag(device));
        int index = point;
        while (bag.get(DeviceTupleIds.initial(index)) != null) {
            index++;
        }
        return DeviceTupleIds.initial(index);
    }

    /** Negative, so as not to meet a leader's ids, and different if the bag is dropped and made again. */
    private static long firstId(Plan plan, int index) {
        return -((plan.source().getVersion() << 24) + index + 1);
    }
}
