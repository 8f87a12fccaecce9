package org.rouse.shard.state;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Inheritance;
import org.rouse.messages.proto.StoreBagSpec;
import org.rouse.rules.Names;
import org.rouse.tuples.Entry;
import org.rouse.tuples.IndexedBag;
import org.rouse.tuples.Tuple;

/** Moves a shard to a new version of the site. Bags, devices and rules that stay keep their state. */
final class Installation {
    private Installation() {}

    static void install(ShardState state, Plan plan, boolean renamesHealth) {
        Inheritance inheritance =
                Inheritances.of(plan.source(), state.plan.source().getVersion());
        Map<String, List<Entry>> inherited = Inheritances.tuples(state, inheritance, plan);
        AlarmRenames.carryOut(state, plan, inheritance);
        state.rules.followPlan(state.plan, plan, inheritance, state.factVersion);
        Inheritances.renameSafetyRules(state, inheritance);
        if (state.factVersion >= 6) {
            state.takenAbroad.followPlan(state.plan, plan, inheritance);
        }
        Map<String, IndexedBag> followed = new HashMap<>();
        if (state.factVersion >= 3) {
            state.highest = UnitCounters.highest(state);

            state.plan.exported().forEach(bag -> followed.put(bag, state.shardBags.bag(bag)));
        }
        Plan old = Renames.carryOut(state, state.plan, plan, renamesHealth);
        if (state.factVersion >= 3) {
            DroppedOutputs.note(state, old, plan);
        }
        state.adopt(plan);
        state.shardBags.weighAgain();

        state.shardBags
                .bags
                .keySet()
                .removeIf(bag -> plan.owns(bag)
                        ? old.stores().contains(bag) != plan.stores().contains(bag)
                        : !plan.imports(bag));
        state.shardBags.eventDates().keepOnly(state.shardBags.bags.keySet());
        List.of(Names.CLOCK, Names.ALARMS, plan.health())
                .forEach(bag -> state.shardBags.bags.putIfAbsent(bag, new IndexedBag()));
        for (StoreBagSpec bag : plan.source().getBagsList()) {
            if (state.shardBags.bag(bag.getName()) == null || inherited.containsKey(bag.getName())) {
                state.shardBags.reset(bag.getName().intern());
                List<Tuple> declared =
                        bag.getHoldsList().stream().map(Protos::tuple).toList();
                inherited
                        .getOrDefault(bag.getName(), firstEntries(plan, declared))
                        .forEach(entry -> state.shardBags.add(bag.getName(), entry));
            }
        }
        ScheduleMarks.put(state, old, plan);
        for (String name : old.devices().keySet()) {
            if (!plan.devices().containsKey(name)) {
                DeviceFacts.forget(state, name);
            }
        }
        plan.devices().values().forEach(device -> DeviceInstallation.install(state, old, device));
        for (String bag : plan.exported()) {
            if (!old.exported().contains(bag)
                    || (followed.containsKey(bag) && !isSame(followed.get(bag), state.shardBags.bag(bag)))) {
                state.feedWhole(bag);
            }
        }
        StrandedStages.followPlan(state);
        state.spread.followPlan();
        state.copies.followPlan();
        state.lags.followPlan(plan);
    }

    /** False if the name has passed to another bag, of whose tuples its followers know nothing. */
    @SuppressWarnings("ReferenceEquality")
    private static boolean isSame(@Nullable IndexedBag before, @Nullable IndexedBag now) {
        return before == now;
    }

    static List<Entry> firstEntries(Plan plan, List<Tuple> tuples) {
        return IntStream.range(0, tuples.size())
                .mapToObj(index -> new Entry(firstId(plan, index), tuples.get(index)))
                .toList();
    }

    /** Negative, so as not to meet a leader's ids, and different if the bag is dropped and made again. */
    static long firstId(Plan plan, int index) {
        return -((plan.source().getVersion() << 24) + index + 1);
    }
}
