package org.rouse.api;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Figures;
import org.rouse.messages.proto.WaitRow;

/** Adds up the buildings' histograms of waits. Percentiles are taken afterwards, since they cannot be added. */
final class WaitChart {
    private final NavigableMap<Integer, Long> bins = new TreeMap<>();
    private long committed;
    private long aborted;

    private WaitChart() {}

    /** The newest interval is the one that is not over yet. */
    static void write(JsonGenerator json, List<WaitRow> rows, long nowUs) throws IOException {
        NavigableMap<Long, WaitChart> intervals = new TreeMap<>();
        for (int back = 0; back < Figures.WAIT_INTERVALS; back++) {
            intervals.put((nowUs / Figures.WAIT_INTERVAL_US - back) * Figures.WAIT_INTERVAL_US, new WaitChart());
        }
        WaitChart whole = new WaitChart();
        for (WaitRow row : rows) {
            WaitChart interval = intervals.get(row.getStartUs());
            if (interval != null) {
                interval.add(row);
                whole.add(row);
            }
        }
        whole.write(json);
        JsonWriter.objects(json, "intervals", intervals.entrySet(), interval -> {
            json.writeNumberField("start_us", interval.getKey());
            interval.getValue().write(json);
        });
    }

    private void add(WaitRow row) {
        aborted += row.getAborted();
        row.getBinsMap().forEach((bin, count) -> {
            bins.merge(bin, (long) count, Long::sum);
            committed += count;
        });
    }

    private void write(JsonGenerator json) throws IOException {
        json.writeNumberField("committed", committed);
        json.writeNumberField("aborted", aborted);
        json.writeObjectField("p50_ms", percentileMs(50));
        json.writeObjectField("p99_ms", percentileMs(99));
    }

    private @Nullable Long percentileMs(int percent) {
        long seen = 0;
        for (Map.Entry<Integer, Long> bin : bins.entrySet()) {
            seen += bin.getValue();
            if (seen * 100 >= committed * percent) {
                return Figures.endOfBinMs(bin.getKey());
            }
        }
        return null;
    }
}
