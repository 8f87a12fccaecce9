package org.rouse.messages;

import com.google.protobuf.CodedOutputStream;
import java.util.Comparator;
import java.util.List;
import org.rouse.messages.proto.BatteryRow;
import org.rouse.messages.proto.CellRow;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Decisions;
import org.rouse.messages.proto.LinkRow;
import org.rouse.messages.proto.LockRow;
import org.rouse.messages.proto.SlowRow;
import org.rouse.messages.proto.TimelineRow;

/** What leaders, and those who merge their inspections, must agree on. */
public final class Figures {
    /** About what one part costs its device at peak: see docs/reference/benchmarks.md. */
    public static final double PART_UC = 450;

    /** The highest level of strain that a gateway reports. */
    public static final int MOST_STRAIN = 9;
    /** About what one report costs: see journal/decisions/interfaces/console.md. */
    public static final double SAMPLE_UC = 150;

    /** About what one heartbeat costs a device that is asked after: see docs/guide/health.md. */
    public static final double HEARTBEAT_UC = 60;

    /** Two AA cells, 2,400 mAh. */
    private static final double BATTERY_UA_YEARS = 2_400_000 / (365.25 * 24);
    /** 5.5 uA asleep, and 6 mA for the 1% of the time that a device listens by its schedule. */
    private static final double SCHEDULE_UA = 0.99 * 5.5 + 0.01 * 6_000;

    public static final long WAIT_INTERVAL_US = 5_000_000;
    public static final int WAIT_INTERVALS = 60;
    /** Where the buckets of the histogram for Prometheus end. One more has no end. */
    public static final List<Long> WAIT_BOUNDS_MS = List.of(
            10L, 25L, 50L, 75L, 100L, 150L, 200L, 250L, 300L, 400L, 500L, 750L, 1_000L, 2_500L, 5_000L, 15_000L,
            60_000L);

    public static final Comparator<BatteryRow> WORST_FIRST = Comparator.comparing(BatteryRow::getLow)
            .thenComparingDouble(BatteryRow::getEstimatedUa)
            .reversed()
            .thenComparing(BatteryRow::getDevice);
    public static final Comparator<BatteryRow> BY_DEVICE = Comparator.comparing(BatteryRow::getDevice);
    public static final Comparator<LinkRow> LOSSIEST_FIRST = Comparator.comparing(
                    (LinkRow link) -> link.getHealth().equals("silent"))
            .thenComparingInt(LinkRow::getPathLossPercent)
            .reversed()
            .thenComparing(LinkRow::getDevice);
    public static final Comparator<SlowRow> SLOWEST_FIRST = Comparator.comparingLong(SlowRow::getMeanMs)
            .reversed()
            .thenComparing(SlowRow::getName)
            .thenComparing(SlowRow::getBuilding);
    public static final Comparator<LockRow> OLDEST_FIRST =
            Comparator.comparingLong(LockRow::getSinceUs).thenComparing(LockRow::getBag);
    public static final Comparator<TimelineRow> NEWEST_FIRST =
            Comparator.comparingLong(TimelineRow::getBegunUs).reversed().thenComparing(TimelineRow::getTxn);

    public static final Comparator<CellRow> BUSIEST_FIRST = Comparator.comparing(
                    (CellRow cell) -> cell.getGateway().isEmpty())
            .thenComparingDouble(CellRow::getChannelUse)
            .reversed()
            .thenComparing(CellRow::getName);

    /** At most what a page of decisions takes besides them. */
    public static final int PAGE_FRAME_BYTES = 64;

    private static final double BIN_RATIO = 1.05;

    private Figures() {}

    public static int bytesInPage(Decision decision) {
        return CodedOutputStream.computeMessageSize(Decisions.DECISIONS_FIELD_NUMBER, decision);
    }

    /** How long a new battery lasts a device that draws so much beside its schedule. */
    public static double batteryYears(double extraUa) {
        return BATTERY_UA_YEARS / (SCHEDULE_UA + extraUa);
    }

    /** Each bin ends 5% above the one before it, and the first at 1 ms. */
    public static int bin(long waitUs) {
        return (int) Math.ceil(Math.log(Math.max(1, waitUs / 1000.0)) / Math.log(BIN_RATIO));
    }

    /** The first of these bounds that the wait does not pass, or their number. */
    public static int bucket(List<Long> boundsMs, long waitUs) {
        int bucket = 0;
        while (bucket < boundsMs.size() && waitUs > boundsMs.get(bucket) * 1000) {
            bucket++;
        }
        return bucket;
    }

    public static long endOfBinMs(int bin) {
        return Math.round(Math.pow(BIN_RATIO, bin));
    }
}
