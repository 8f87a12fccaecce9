package org.rouse.coordinator.plans;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.StoreBagSpec;

/** The edits that change nothing on a running cluster: those of what a bag or a point starts with. */
public final class IdleEdits {
    private IdleEdits() {}

    /** A sentence for each, with the reason. */
    public static List<String> of(List<PlanChange> changes) {
        List<String> edits = new ArrayList<>();
        for (PlanChange change : changes) {
            Map<String, StoreBagSpec> bags = new HashMap<>();
            change.before().getBagsList().forEach(bag -> bags.put(bag.getName(), bag));
            for (StoreBagSpec bag : change.after().getBagsList()) {
                if (!bag.hasDerivation()
                        && !bags.getOrDefault(bag.getName(), bag).equals(bag)) {
                    edits.add(
                            bag.getName() + " keeps the tuples that it has, since holds is put only when a bag is made;"
                                    + " change them with 'rouse txn'");
                }
            }
            for (DeviceSpec before : change.before().getDevicesList()) {
                DeviceSpec after = change.deviceSuccessors().heirOf(before.getName());
                if (after != null && !after.getPointsList().equals(before.getPointsList())) {
                    compare(before, after, edits);
                }
            }
        }
        return edits;
    }

    private static void compare(DeviceSpec before, DeviceSpec after, List<String> edits) {
        Map<String, PointSpec> points = new HashMap<>();
        before.getPointsList().forEach(point -> points.put(point.getName(), point));
        for (PointSpec is : after.getPointsList()) {
            PointSpec was = points.getOrDefault(is.getName(), is);
            // An output that has never had a value is given its first.
            boolean isFirst = !was.hasInitial() && was.getRole() == PointSpec.Role.ACTUATOR;
            if (!isFirst
                    && was.getRole() == is.getRole()
                    && was.getType() == is.getType()
                    && (was.hasInitial() != is.hasInitial() || !was.getInitial().equals(is.getInitial()))) {
                edits.add(is.getName() + " of " + after.getName()
                        + " keeps its value, since initial is only where a point starts; change it with 'rouse txn'");
            }
        }
    }
}
