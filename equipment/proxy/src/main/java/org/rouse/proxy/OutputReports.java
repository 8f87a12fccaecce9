package org.rouse.proxy;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rouse.proxy.Port.Control;
import org.rouse.proxy.Port.OutputReport;
import org.rouse.tuples.Value;

/** What equipment last said of its own outputs, if it is of a kind that ranks its writers. None of it is stored, since each reading says it all again. */
final class OutputReports {
    private final Equipment equipment;
    private final Map<Integer, Value> standing = new HashMap<>();
    private final Map<Integer, OutputReport> hindered = new TreeMap<>();
    /** By point, the highest value that somebody else has in a slot of Rouse's. */
    private final Map<Integer, Value> foreign = new TreeMap<>();

    OutputReports(Equipment equipment) {
        this.equipment = equipment;
    }

    /** True if the output has moved. */
    boolean take(int point, OutputReport report, List<Value> foreignValues) {
        hindered.compute(point, (same, before) -> report.control() == Control.FREE ? null : report);
        takeForeign(point, foreignValues);
        return !report.stands().equals(standing.put(point, report.stands()));
    }

    void takeForeign(int point, List<Value> values) {
        Comparator<Value> byRank =
                Comparator.comparingInt(equipment.point(point).readbackCheck()::rank);
        foreign.compute(point, (same, before) -> values.stream().min(byRank).orElse(null));
    }

    @Nullable
    Value standing(int point) {
        return standing.get(point);
    }

    /** Whether the output would not follow a write of this rank, or does not follow the last. */
    boolean isOutOfHand(int point, int rank) {
        OutputReport report = hindered.get(point);
        return (report != null && report.control() != Control.PINNED)
                || (foreign.containsKey(point) && foreignRank(point) <= rank);
    }

    boolean isPinnedAgainst(int point, int rank, @Nullable Value value) {
        OutputReport report = hindered.get(point);
        return report != null
                && report.control() == Control.PINNED
                && report.rank() <= rank
                && !report.stands().equals(value);
    }

    /** Whether the equipment has other writers, and a command of this rank goes before all of them. */
    boolean isAboveOtherWriters(int rank) {
        return IntStream.concat(
                                hindered.values().stream()
                                        .filter(report -> report.control() != Control.PINNED)
                                        .mapToInt(OutputReport::rank),
                                foreign.keySet().stream().mapToInt(this::foreignRank))
                        .min()
                        .orElse(ReadbackCheck.ABOVE_ALL)
                > rank;
    }

    boolean showForeignValues() {
        return !foreign.isEmpty();
    }

    /** What the first other writer has done. */
    Optional<String> otherWriter() {
        return first(Control.OUTRANKED).or(() -> foreign.entrySet().stream()
                .findFirst()
                .map(each -> equipment.nameOf(each.getKey()) + " has " + each.getValue()
                        + ", which somebody else wrote to a slot of Rouse's"));
    }

    /** Why the first such output is so. */
    Optional<String> first(Control control) {
        return hindered.entrySet().stream()
                .filter(each -> each.getValue().control() == control)
                .findFirst()
                .map(each ->
                        equipment.nameOf(each.getKey()) + " " + each.getValue().why());
    }

    private int foreignRank(int point) {
        Value value = foreign.get(point);
        return value == null
                ? ReadbackCheck.UNRANKED
                : equipment.point(point).readbackCheck().rank(value);
    }
}
