package org.rouse.coordinator.plans;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rouse.coordinator.proto.StoredPlan;
import org.rouse.messages.Units;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.rules.Names;
import org.rouse.shard.state.Fittings;
import org.rouse.site.Site;

/** What the catalog would make of a change from one site to another, worked out without a cluster. */
public final class SiteChangePreview {
    private final Strandings strandings;
    private final List<String> renamed = new ArrayList<>();
    private final List<String> otherPoints = new ArrayList<>();
    private final List<String> otherSettings = new ArrayList<>();

    public SiteChangePreview(Site before, Site after) {
        CompiledSite first = PlanCompiler.compile(before, 1, List.of(), List.of(), List.of());
        List<StoredPlan> changed = PlanCompiler.compile(after, 2, first.changedPlans(), first.book(), List.of())
                .changedPlans();
        strandings = new Strandings(first.changedPlans(), changed);
        Map<Long, DeviceSpec> earlier = new HashMap<>();
        devices(first.changedPlans()).forEach(device -> earlier.put(Units.hardwareId(device), device));
        for (DeviceSpec device : devices(changed)) {
            DeviceSpec was = earlier.get(Units.hardwareId(device));
            if (was != null) {
                compare(was, device);
            }
        }
    }

    public Strandings strandings() {
        return strandings;
    }

    /** As "OLD to NEW". */
    public List<String> renamed() {
        return renamed;
    }

    public List<String> otherPoints() {
        return otherPoints;
    }

    public List<String> otherSettings() {
        return otherSettings;
    }

    private void compare(DeviceSpec was, DeviceSpec device) {
        if (!was.getName().equals(device.getName())) {
            boolean stays = Names.building(was.getName()).equals(Names.building(device.getName()));
            renamed.add(was.getName() + " to " + device.getName()
                    + (stays
                            ? ", which keeps its state"
                            : ", which starts from its initial values in its new building"));
        }
        if (Fittings.pointsDigest(was) != Fittings.pointsDigest(device)) {
            otherPoints.add(device.getName());
        } else if (was.getSettings() != device.getSettings()) {
            otherSettings.add(device.getName());
        }
    }

    private static List<DeviceSpec> devices(List<StoredPlan> plans) {
        return plans.stream()
                .flatMap(plan -> Packing.plan(plan).getDevicesList().stream())
                .toList();
    }
}
