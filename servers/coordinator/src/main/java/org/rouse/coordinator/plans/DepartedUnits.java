package org.rouse.coordinator.plans;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.rouse.coordinator.proto.CellEntry;
import org.rouse.messages.proto.Unit;

/** The units that have left their cells, on their way from an address book through a backup into another. */
public final class DepartedUnits {
    private DepartedUnits() {}

    public static List<Unit> of(List<CellEntry> book) {
        List<Unit> units = new ArrayList<>();
        for (CellEntry cell : book) {
            new TreeMap<>(cell.getLeftMap())
                    .forEach((id, address) -> units.add(Unit.newBuilder()
                            .setDepartedId(id)
                            .setCell(cell.getCell())
                            .setAddress(address)
                            .setKeeper(cell.getKeeper())
                            .build()));
        }
        return units;
    }

    /**
     * A backup's units, in its site and out of it. A cell that has none left in the site is kept by one of the restored buildings,
     * since only they have epochs above those that its units have seen.
     */
    public static List<Unit> toRestore(List<Unit> inSite, List<Unit> departed, List<String> buildings) {
        Set<String> cells = inSite.stream().map(Unit::getCell).collect(Collectors.toSet());
        Set<String> restored = Set.copyOf(buildings);
        List<Unit> units = new ArrayList<>(inSite);
        for (Unit unit : buildings.isEmpty() ? List.<Unit>of() : departed) {
            String keeper = restored.contains(unit.getKeeper()) ? unit.getKeeper() : buildings.get(0);
            units.add(unit.toBuilder()
                    .setKeeper(cells.contains(unit.getCell()) ? "" : keeper)
                    .build());
        }
        return units;
    }
}
