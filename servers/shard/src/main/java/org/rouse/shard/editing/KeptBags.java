package org.rouse.shard.editing;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.Inheritance;
import org.rouse.messages.proto.StoreBagSpec;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.state.DeviceSuccessors;
import org.rouse.shard.state.Inheritances;
import org.rouse.shard.state.Plan;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;

/**
 * Keeps the tuples that a new plan has no place for, unless its author agreed to lose them. The catalog has found none, but a commit
 * may have come since it looked, and by now the plan cannot be refused.
 *
 * <p>A store bag stays in the plan that is logged. A device's tuples get a store bag of their own. Either goes with the first later
 * plan that finds it empty.
 */
public final class KeptBags {

    private final BuildingPlan next;
    private final List<DiscardedData> discards;
    private final Predicate<String> droppable;

    KeptBags(BuildingPlan old, BuildingPlan next, DeviceSuccessors deviceSuccessors, Predicate<String> droppable) {
        this.next = next;
        this.droppable = droppable;
        Set<String> renamed = Inheritances.of(next, old.getVersion()).getBagsList().stream()
                .map(Inheritance.OfBag::getFrom)
                .collect(Collectors.toSet());
        discards = DiscardedData.allOf(old, next, deviceSuccessors, renamed);
    }

    /** Gives the plan to log, and raises an alarm for what it keeps and one for what it loses. Nothing may be under way on the bags. */
    BuildingPlan settle(LeaderContext context) {
        if (discards.isEmpty()) {
            return next;
        }
        Set<String> names = new HashSet<>();
        next.getDevicesList().forEach(device -> names.add(device.getName()));
        next.getBagsList().forEach(bag -> names.add(bag.getName()));
        BuildingPlan.Builder plan = next.toBuilder();
        List<String> losses = new ArrayList<>();
        List<String> kept = new ArrayList<>();
        for (DiscardedData discard : discards) {
            List<Tuple> tuples = discard.lostOf(context.state().shardBags().entries(discard.bag()).stream()
                    .map(Entry::tuple)
                    .toList());
            if (!tuples.isEmpty() && droppable.test(discard.bag())) {
                losses.add(discard.describe("has lost", tuples, tuples.size()));
            } else if (!tuples.isEmpty()) {
                StoreBagSpec.Builder bag = plan.addBagsBuilder().setKept(true).setName(discard.bag());
                if (!discard.isWhole() || names.contains(discard.bag())) {
                    bag.setName(freeName(context, names));
                    tuples.forEach(tuple -> bag.addHolds(Protos.data(tuple)));
                }
                kept.add(discard.describe("would have lost", tuples, tuples.size()) + "; the bag " + bag.getName()
                        + " keeps that until it is taken");
            }
        }
        raise(context, next.getVersion(), "discarded", losses);
        raise(context, next.getVersion(), "kept", kept);
        return plan.build();
    }

    /** A removed bag keeps its name, unless a device has taken that. */
    static String nameForALatePut(Plan plan, String bag) {
        return plan.devices().containsKey(bag)
                ? plan.source().getBuilding() + "/kept-" + plan.source().getVersion() + "-late"
                : bag;
    }

    /** Gives the plan in force with one more kept bag, and raises the alarm for it. */
    static BuildingPlan withBagForALatePut(LeaderContext context, String bag, String name) {
        BuildingPlan.Builder plan = context.plan().source().toBuilder();
        plan.addBagsBuilder().setKept(true).setName(name);
        raise(
                context,
                plan.getVersion(),
                "kept",
                List.of(bag + " is gone, but another site put into it before it knew that; the bag " + name
                        + " keeps those tuples until they are taken"));
        return plan.build();
    }

    private String freeName(LeaderContext context, Set<String> names) {
        for (int number = 1; ; number++) {
            String name = context.building() + "/kept-" + next.getVersion() + "-" + number;
            if (context.state().shardBags().bag(name) == null && names.add(name)) {
                return name;
            }
        }
    }

    private static void raise(LeaderContext context, long version, String kind, List<String> sentences) {
        if (!sentences.isEmpty()) {
            String more = sentences.size() > 1 ? "; the same goes for " + (sentences.size() - 1) + " more bags" : "";
            context.log()
                    .record(Fact.newBuilder()
                            .setRaised(Alarm.newBuilder()
                                    .setKind(kind)
                                    .setSubject(context.building())
                                    .setText("in version " + version + " " + sentences.get(0) + more)
                                    .setSinceUs(context.loop().wallUs())));
        }
    }
}
