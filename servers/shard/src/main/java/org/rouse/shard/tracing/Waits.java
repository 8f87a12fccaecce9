package org.rouse.shard.tracing;

import java.util.ArrayDeque;
import java.util.List;
import org.rouse.messages.Figures;
import org.rouse.messages.proto.WaitRow;

/** The last few minutes' waits, as a histogram for each interval. */
final class Waits {
    private final ArrayDeque<WaitRow.Builder> intervals = new ArrayDeque<>();

    void done(long nowUs, long waitUs) {
        WaitRow.Builder interval = at(nowUs);
        int bin = Figures.bin(waitUs);
        interval.putBins(bin, interval.getBinsOrDefault(bin, 0) + 1);
    }

    void aborted(long nowUs) {
        WaitRow.Builder interval = at(nowUs);
        interval.setAborted(interval.getAborted() + 1);
    }

    List<WaitRow> rows() {
        return intervals.stream().map(WaitRow.Builder::build).toList();
    }

    private WaitRow.Builder at(long nowUs) {
        long startUs = nowUs - Math.floorMod(nowUs, Figures.WAIT_INTERVAL_US);
        if (intervals.isEmpty() || intervals.getLast().getStartUs() != startUs) {
            intervals.add(WaitRow.newBuilder().setStartUs(startUs));
            if (intervals.size() > Figures.WAIT_INTERVALS) {
                intervals.remove();
            }
        }
        return intervals.getLast();
    }
}
