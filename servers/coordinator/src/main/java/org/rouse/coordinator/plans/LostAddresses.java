package org.rouse.coordinator.plans;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.rouse.coordinator.proto.CellEntry;
import org.rouse.coordinator.proto.StoredPlan;
import org.rouse.messages.Units;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.DeviceSpec;

/** Brings the address book of a forced catalog up to the plans that the shards run. */
public final class LostAddresses {
    private LostAddresses() {}

    /** Lost versions may also have given addresses to devices that have left again, so some are skipped. */
    public static List<CellEntry> mend(List<CellEntry> book, List<StoredPlan> logged, List<StoredPlan> running) {
        SortedMap<String, CellEntry.Builder> cells = new TreeMap<>();
        book.forEach(cell -> cells.put(cell.getCell(), cell.toBuilder()));
        for (StoredPlan stored : logged) {
            for (DeviceSpec device : Compression.plan(stored).getDevicesList()) {
                cells.computeIfPresent(
                        device.getCell(), (name, cell) -> cell.putLeft(Units.hardwareId(device), device.getAddress()));
            }
        }
        for (StoredPlan stored : running) {
            BuildingPlan plan = Compression.plan(stored);
            plan.getCellsList()
                    .forEach(cell -> cells.putIfAbsent(
                            cell.getGateway(),
                            CellEntry.newBuilder().setCell(cell.getGateway()).setKeeper(cell.getKeeper())));
            for (DeviceSpec device : plan.getDevicesList()) {
                cells.computeIfPresent(device.getCell(), (name, cell) -> cell.removeLeft(Units.hardwareId(device))
                        .setLastAddress(Math.max(cell.getLastAddress(), device.getAddress())));
            }
        }
        return cells.values().stream()
                .map(cell -> cell.setLastAddress(cell.getLastAddress() + AddressBook.SKIPPED_AFTER_A_LOSS)
                        .build())
                .toList();
    }
}
