package org.rouse.shard.tracing;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import org.rouse.messages.Figures;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.Totals;
import org.rouse.messages.proto.WaitRow;

/** The last few minutes' waits, as a histogram for each interval, and the totals since the leader took over. */
final class WaitHistograms {
    private final ArrayDeque<WaitRow.Builder> intervals = new ArrayDeque<>();

    private final long[] buckets = new long[Figures.WAIT_BOUNDS_MS.size() + 1];
    private final Map<Reason, Long> aborts = new EnumMap<>(Reason.class);
    private long waitedUs;

    void done(long nowUs, long waitUs) {
        buckets[Figures.bucket(Figures.WAIT_BOUNDS_MS, waitUs)]++;
        waitedUs += waitUs;
        WaitRow.Builder interval = at(nowUs);
        int bin = Figures.bin(waitUs);
        interval.putBins(bin, interval.getBinsOrDefault(bin, 0) + 1);
    }

    void aborted(long nowUs) {
        WaitRow.Builder interval = at(nowUs);
        interval.setAborted(interval.getAborted() + 1);
    }

    void countAbort(Reason reason) {
        aborts.merge(reason, 1L, Long::sum);
    }

    /** Every reason is there from the start, or Prometheus would not see its first abort as an increase. */
    Totals totals() {
        Totals.Builder totals = Totals.newBuilder().setWaitedUs(waitedUs);
        Arrays.stream(buckets).forEach(totals::addWaits);
        for (Reason reason : EnumSet.complementOf(EnumSet.of(Reason.NO_REASON, Reason.UNRECOGNIZED))) {
            totals.putAborts(Protos.word(reason), aborts.getOrDefault(reason, 0L));
        }
        return totals.build();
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
