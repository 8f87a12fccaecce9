package org.rouse.messages;

import java.util.Comparator;
import org.rouse.messages.proto.BatteryRow;
import org.rouse.messages.proto.LockRow;
import org.rouse.messages.proto.TimelineRow;

/** What leaders, and those who merge their inspections, must agree on. */
public final class Figures {
    /** About what one part costs its device at peak: see docs/benchmarks.md. */
    public static final double PART_UC = 450;
    /** About what one report costs: see journal/console.md. */
    public static final double SAMPLE_UC = 150;

    public static final long WAIT_INTERVAL_US = 5_000_000;
    public static final int WAIT_INTERVALS = 60;

    public static final Comparator<BatteryRow> WORST_FIRST = Comparator.comparing(BatteryRow::getLow)
            .thenComparingDouble(BatteryRow::getEstimatedUa)
            .reversed()
            .thenComparing(BatteryRow::getDevice);
    public static final Comparator<LockRow> OLDEST_FIRST =
            Comparator.comparingLong(LockRow::getSinceUs).thenComparing(LockRow::getBag);
    public static final Comparator<TimelineRow> NEWEST_FIRST =
            Comparator.comparingLong(TimelineRow::getBegunUs).reversed().thenComparing(TimelineRow::getTxn);

    private static final double BIN_RATIO = 1.05;

    private Figures() {}

    /** Each bin ends 5% above the one before it, and the first at 1 ms. */
    public static int bin(long waitUs) {
        return (int) Math.ceil(Math.log(Math.max(1, waitUs / 1000.0)) / Math.log(BIN_RATIO));
    }

    public static long endOfBinMs(int bin) {
        return Math.round(Math.pow(BIN_RATIO, bin));
    }
}
