package org.rouse.proxy;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rouse.proxy.Port.Control;
import org.rouse.proxy.Port.OutputReport;
import org.rouse.tuples.Value;

/** What equipment last said of its own outputs, if it is of a kind that ranks its writers. None of it is stored, since each reading says it all again. */
final class OutputReports {
    private final Equipment equipment;
    private final Map<Integer, Value> standing = new HashMap<>();
    private final Map<Integer, OutputReport> hindered = new TreeMap<>();

    OutputReports(Equipment equipment) {
        this.equipment = equipment;
    }

    /** True if the output has moved. */
    boolean take(int point, OutputReport report) {
        hindered.compute(point, (same, before) -> report.control() == Control.FREE ? null : report);
        return !report.stands().equals(standing.put(point, report.stands()));
    }

    @Nullable
    Value standing(int point) {
        return standing.get(point);
    }

    /** Whether the output would not follow a write, or does not follow the last. */
    boolean isOutOfHand(int point) {
        OutputReport report = hindered.get(point);
        return report != null && report.control() != Control.PINNED;
    }

    boolean isPinnedAgainst(int point, @Nullable Value value) {
        OutputReport report = hindered.get(point);
        return report != null
                && report.control() == Control.PINNED
                && !report.stands().equals(value);
    }

    /** Why the first such output is so. */
    Optional<String> first(Control control) {
        return hindered.entrySet().stream()
                .filter(each -> each.getValue().control() == control)
                .findFirst()
                .map(each ->
                        equipment.nameOf(each.getKey()) + " " + each.getValue().why());
    }
}
