package org.rouse.device.memory;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Value;
import org.rouse.wire.Uplink;
import org.rouse.wire.ValueCodec;

/** The samples that the log does not have yet, in order. */
public final class Backlog {
    /** A kind, a point and a time. */
    private static final int OVERHEAD_BYTES = 6;

    private static final int REPORT_BYTES = 120;

    private static final int CHATTER_MS = 40;
    private static final int JUDGED_FOR_CHATTER = 16;

    private final ArrayDeque<Change.Sampled> samples = new ArrayDeque<>(2);
    private final int roomBytes;
    private long logged;
    private long loggedAtMs;
    private int bytes;
    private long heartbeat;

    public Backlog(long logged, long loggedAtMs, int boards) {
        this.roomBytes = RamBudget.BACKLOG_BYTES * boards;
        this.logged = logged;
        this.loggedAtMs = loggedAtMs;
    }

    public long logged() {
        return logged;
    }

    public long loggedAtMs() {
        return loggedAtMs;
    }

    public long newest() {
        return logged + samples.size();
    }

    public long newestAtMs() {
        return samples.isEmpty() ? loggedAtMs : samples.getLast().atMs();
    }

    public List<Change.Sampled> samples() {
        return List.copyOf(samples);
    }

    public boolean isOfOnePoint() {
        return samples.stream()
                .allMatch(sample -> sample.point() == samples.getFirst().point());
    }

    /** Whether most of the oldest samples came faster than any room changes, as from a loose contact. */
    public boolean chatters() {
        int balance = 0;
        long previousAtMs = loggedAtMs;
        Iterator<Change.Sampled> next = samples.iterator();
        for (int left = JUDGED_FOR_CHATTER; left > 0 && next.hasNext(); left--) {
            long atMs = next.next().atMs();
            balance += atMs - previousAtMs < CHATTER_MS ? 1 : -1;
            previousAtMs = atMs;
        }
        return balance > 0;
    }

    public boolean hasOnlyAHeartbeat() {
        return samples.size() == 1 && heartbeat == newest();
    }

    /** The newest sample tells nothing new. Flash does not keep this, since a boot follows it with news. */
    public void markHeartbeat() {
        heartbeat = newest();
    }

    /** The last few bytes are kept for the news that an event found no room. */
    public boolean hasRoomFor(@Nullable Value value) {
        return bytes + bytesFor(value) + OVERHEAD_BYTES <= roomBytes;
    }

    public boolean isThreeQuartersFull() {
        return 4 * bytes >= 3 * roomBytes;
    }

    /** Whether an overflow can be told now, and the newest sample does not tell of one already. */
    public boolean takesAnOverflow() {
        return bytes + OVERHEAD_BYTES <= roomBytes
                && (samples.isEmpty() || samples.getLast().kind() != Uplink.Sample.Kind.OVERFLOW);
    }

    public void add(Change.Sampled sample) {
        samples.add(sample);
        bytes += bytesFor(sample.value());
    }

    public void dropUpTo(long number) {
        for (; logged < number && !samples.isEmpty(); logged++) {
            Change.Sampled sample = samples.remove();
            bytes -= bytesFor(sample.value());
            loggedAtMs = sample.atMs();
        }
    }

    /** The oldest samples above {@code after}, about a frame's worth. Those up to {@code cut} predate this boot. */
    public List<Uplink.Sample> report(long after, long cut, long nowMs) {
        List<Uplink.Sample> report = new ArrayList<>();
        long number = logged;
        long previousAtMs = loggedAtMs;
        int reportBytes = 0;
        for (Change.Sampled sample : samples) {
            number++;
            if (number > after) {
                reportBytes += bytesFor(sample.value());
                if (reportBytes > REPORT_BYTES) {
                    break;
                }
                long ms = Math.max(0, number <= cut ? sample.atMs() - previousAtMs : nowMs - sample.atMs());
                report.add(new Uplink.Sample(number, sample.kind(), sample.point(), sample.value(), number <= cut, ms));
            }
            previousAtMs = sample.atMs();
        }
        return report;
    }

    public static int bytesFor(@Nullable Value value) {
        return OVERHEAD_BYTES + (value == null ? 0 : ValueCodec.sizeOf(value));
    }
}
