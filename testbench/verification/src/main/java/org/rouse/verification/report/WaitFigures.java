package org.rouse.verification.report;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongToIntFunction;
import java.util.stream.Collectors;
import org.rouse.record.Attempt;
import org.rouse.site.Site;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Times;
import org.rouse.verification.room.Expected;

/** The figures about expected firings. */
final class WaitFigures {
    private static final int MOST_INTERVALS = 720;

    private WaitFigures() {}

    static void write(History history, ObjectNode json) {
        List<Expected> expected = Expected.in(history);
        json.put("expected", expected.size());
        json.put(
                "served",
                expected.stream().filter(firing -> firing.servedBy() != null).count());
        Distribution waits = waits(expected);
        waits.writeTo(json.putObject("wait_ms"));
        waits.writeHistogramTo(json.putArray("wait_ms_histogram"));
        long quick = expected.stream().filter(WaitFigures::isQuick).count();
        json.put("within_1s", expected.isEmpty() ? 1.0 : (double) quick / expected.size());
        ObjectNode byRule = json.putObject("wait_ms_by_rule");
        group(expected, firing -> firing.rule().name().split(":", 2)[0])
                .forEach((rule, firings) -> waits(firings).writeTo(byRule.putObject(rule)));
        Site site = history.scenario().site();
        if (!site.residences().isEmpty()) {
            ObjectNode bySite = json.putObject("wait_ms_by_site");
            group(expected, firing -> site.residence(firing.rule().home()).site())
                    .forEach((name, firings) -> waits(firings).writeTo(bySite.putObject(name)));
        }
        writeWorstCell(history, expected, json);
        writeWorstStretch(expected, json);
        writeOverTime(history, expected, json.putObject("over_time"));
        PhaseFigures.write(history, expected, json.putObject("phases"));
        NodeFaults.write(history, expected, json.putArray("node_faults"));
    }

    /** A firing belongs to the cell of the device that set it off. */
    private static void writeWorstCell(History history, List<Expected> expected, ObjectNode json) {
        json.putNull("worst_cell");
        long worstUs = Long.MIN_VALUE;
        Function<Expected, String> cellOf =
                firing -> requireNonNull(history.device(firing.stimulus().device()))
                        .spec()
                        .cell();
        for (Map.Entry<String, List<Expected>> cell : group(expected, cellOf).entrySet()) {
            Distribution waits = waits(cell.getValue());
            if (waits.percentileUs(990) > worstUs) {
                worstUs = waits.percentileUs(990);
                waits.writeTo(
                        json.putObject("worst_cell").put("cell", cell.getKey()).putObject("wait_ms"));
            }
        }
    }

    /** Of all stretches of five whole seconds, which overlap. */
    private static void writeWorstStretch(List<Expected> expected, ObjectNode json) {
        json.putNull("worst_5s");
        NavigableMap<Long, List<Expected>> bySecond = expected.stream()
                .collect(Collectors.groupingBy(
                        firing -> firing.stimulus().atUs() / Times.SECOND_US, TreeMap::new, Collectors.toList()));
        long worstUs = Long.MIN_VALUE;
        for (long from : bySecond.keySet()) {
            Distribution waits = waits(bySecond.subMap(from, from + 5).values().stream()
                    .flatMap(List::stream)
                    .toList());
            if (from + 4 <= bySecond.lastKey() && waits.percentileUs(990) > worstUs) {
                worstUs = waits.percentileUs(990);
                waits.writeTo(json.putObject("worst_5s").put("from_s", from).putObject("wait_ms"));
            }
        }
    }

    /** Commits and failures count when they were decided, and expected firings when their row came. */
    private static void writeOverTime(History history, List<Expected> expected, ObjectNode json) {
        long intervalUs = (1 + Math.max(0, history.endUs()) / Times.SECOND_US / MOST_INTERVALS) * Times.SECOND_US;
        int intervals = (int) (Math.max(0, history.endUs()) / intervalUs) + 1;
        LongToIntFunction intervalOf = atUs -> (int) Math.max(0, Math.min(intervals - 1, atUs / intervalUs));
        int[] committed = new int[intervals];
        int[] failed = new int[intervals];
        int[] due = new int[intervals];
        int[] quick = new int[intervals];
        for (Attempt attempt : history.record().transactions()) {
            (attempt.committed() ? committed : failed)[intervalOf.applyAsInt(attempt.decidedUs())]++;
        }
        for (Expected firing : expected) {
            int interval = intervalOf.applyAsInt(firing.stimulus().atUs());
            due[interval]++;
            quick[interval] += isQuick(firing) ? 1 : 0;
        }
        json.put("interval_s", intervalUs / Times.SECOND_US);
        Arrays.stream(committed).forEach(json.putArray("committed")::add);
        Arrays.stream(failed).forEach(json.putArray("failed")::add);
        Arrays.stream(due).forEach(json.putArray("expected")::add);
        Arrays.stream(quick).forEach(json.putArray("within_1s")::add);
    }

    private static boolean isQuick(Expected firing) {
        return firing.waitUs() <= Times.SECOND_US;
    }

    static Distribution waits(List<Expected> firings) {
        return new Distribution(firings.stream().mapToLong(Expected::waitUs));
    }

    private static Map<String, List<Expected>> group(List<Expected> expected, Function<Expected, String> by) {
        return expected.stream().collect(Collectors.groupingBy(by, TreeMap::new, Collectors.toList()));
    }
}
