package org.rouse.coordinator.plans;

import java.util.ArrayList;
import java.util.List;
import org.rouse.coordinator.proto.CellEntry;
import org.rouse.coordinator.proto.StoredPlan;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Unit;

/** New units in plans whose files stay as they are. No rule depends on a unit, so nothing is compiled again. */
public record UnitReplacement(List<StoredPlan> changedPlans, List<CellEntry> book, int devices, int rules) {
    /** An id does not show its unit's number, so those of a name that has left are tried in turn, past gaps of this many. */
    public static final int MOST_SKIPPED = 50;

    public static UnitReplacement of(
            long version, List<StoredPlan> earlierPlans, List<CellEntry> earlierBook, List<Unit> units) {
        List<BuildingPlan> plans = earlierPlans.stream().map(Compression::plan).toList();
        AddressBook book = new AddressBook(earlierBook, plans, units);
        List<StoredPlan> changed = new ArrayList<>();
        for (BuildingPlan before : plans) {
            BuildingPlan.Builder plan = before.toBuilder();
            for (int index = 0; index < before.getDevicesCount(); index++) {
                DeviceSpec device = before.getDevices(index);
                if (book.hasNewUnit(device)) {
                    DeviceSpec.Builder spec = device.toBuilder();
                    book.fit(spec);
                    book.keep(device);
                    plan.setVersion(version).setDevices(index, spec);
                }
            }
            if (plan.getVersion() == version) {
                changed.add(Compression.pack(plan.build()));
            }
        }
        return new UnitReplacement(
                changed,
                book.entries(),
                plans.stream().mapToInt(BuildingPlan::getDevicesCount).sum(),
                plans.stream().mapToInt(BuildingPlan::getRulesCount).sum());
    }
}
