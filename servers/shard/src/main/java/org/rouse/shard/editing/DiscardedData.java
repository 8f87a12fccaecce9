package org.rouse.shard.editing;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.StoreBagSpec;
import org.rouse.rules.Names;
import org.rouse.shard.state.DeviceSuccessors;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * What a new plan throws away of one bag, and nothing can work out again: a store bag that goes, or a device's slots and its events
 * that never expire. {@code rouse plan}, the catalog and the shard all go by this.
 *
 * @param points those of the device that go or change their kind; none for a store bag
 * @param declared the tuples that the old plan starts them with, which a rollback would bring back
 * @param isSetting whether it is a setpoint or schedule, whose value follows from its other tuples
 */
public record DiscardedData(String bag, Set<Value> points, List<Tuple> declared, boolean isSetting) {
    public static List<DiscardedData> allOf(
            BuildingPlan old, BuildingPlan next, DeviceSuccessors deviceSuccessors, Set<String> renamedBags) {
        Set<String> stores =
                next.getBagsList().stream().map(StoreBagSpec::getName).collect(Collectors.toSet());
        Set<String> derived = next.getBagsList().stream()
                .filter(StoreBagSpec::hasDerivation)
                .map(StoreBagSpec::getName)
                .collect(Collectors.toSet());
        List<DiscardedData> discards = new ArrayList<>();
        for (StoreBagSpec bag : old.getBagsList()) {
            // A setting that takes an ordinary bag's name puts its own value in place of what that held.
            boolean isReplaced = !bag.hasDerivation() && !bag.getKept() && derived.contains(bag.getName());
            if ((isReplaced || !stores.contains(bag.getName()))
                    && !renamedBags.contains(bag.getName())
                    && !bag.getDerivation().hasAggregate()
                    && !bag.getDerivation().hasLoop()) {
                discards.add(new DiscardedData(
                        bag.getName(),
                        Set.of(),
                        bag.getKept()
                                ? List.of()
                                : bag.getHoldsList().stream().map(Protos::tuple).toList(),
                        bag.hasDerivation()));
            }
        }
        for (DeviceSpec device : old.getDevicesList()) {
            DeviceSpec heir = deviceSuccessors.heirOf(device.getName());
            Set<Value> points = new HashSet<>();
            List<Tuple> declared = new ArrayList<>();
            for (PointSpec point : device.getPointsList()) {
                if (keepsTuples(point) && !stays(point, heir)) {
                    points.add(Value.of(point.getName()));
                    if (point.hasInitial()) {
                        declared.add(Tuple.point(point.getName(), Protos.value(point.getInitial())));
                    }
                }
            }
            if (!points.isEmpty()) {
                discards.add(new DiscardedData(device.getName(), points, declared, false));
            }
        }
        return discards;
    }

    public boolean isWhole() {
        return points.isEmpty();
    }

    /** Those of the bag's tuples that would be gone for good. */
    public List<Tuple> lostOf(List<Tuple> tuples) {
        Map<Tuple, Integer> spare = new HashMap<>();
        declared.forEach(tuple -> spare.merge(tuple, 1, Integer::sum));
        List<Tuple> lost = new ArrayList<>();
        for (Tuple tuple : tuples) {
            if (!(isSetting && tuple.size() == 1)
                    && (isWhole() || points.contains(tuple.get(0)))
                    && spare.merge(tuple, -1, Integer::sum) < 0) {
                lost.add(tuple);
            }
        }
        return lost;
    }

    /** As "b1/hours would lose 3 tuples, such as (7), since the new site lacks the bag". */
    public String describe(String verb, List<Tuple> lost, long count) {
        return bag + " " + verb + " " + (count == 1 ? "1 tuple" : count + " tuples")
                + (lost.isEmpty() ? "" : (count == 1 ? ", " : ", such as ") + shown(lost.get(0)))
                + ", since the new site lacks " + (isWhole() ? "the bag" : "that point or gives it another kind");
    }

    private static String shown(Tuple tuple) {
        String text = tuple.toString();
        return text.length() <= 200 ? text : Names.quoted(text);
    }

    private static boolean keepsTuples(PointSpec point) {
        return point.getRole() == PointSpec.Role.SLOT
                || (point.getRole() == PointSpec.Role.EVENT && point.getExpiresMs() == 0);
    }

    private static boolean stays(PointSpec was, @Nullable DeviceSpec heir) {
        return heir != null
                && heir.getPointsList().stream()
                        .anyMatch(is -> is.getName().equals(was.getName())
                                && is.getRole() == was.getRole()
                                && is.getType() == was.getType());
    }
}
