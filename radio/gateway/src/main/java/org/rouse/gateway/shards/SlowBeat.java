package org.rouse.gateway.shards;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.rouse.messages.Reports;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Offer;
import org.rouse.messages.proto.Roster;
import org.rouse.messages.proto.ShardBatch;

/**
 * What a session spares a leader while that or this gateway is short of processor time. A message costs the leader far more than an item does.
 * So repeats are dropped, and reports wait for a batch that goes anyway. Whatever feeds a {@code safety} rule or an alarm goes at once.
 */
final class SlowBeat {
    private final Set<Integer> vital = new HashSet<>();
    private final RepeatFilter repeats = new RepeatFilter();
    /** The reports in the next batch that have been let wait, the oldest first. */
    private final List<Gathered> gathered = new ArrayList<>();

    private boolean economises;
    private long gatheringUs;

    private record Gathered(int index, long atUs) {}

    /** For a new session, to which the cell tells again whatever the log lacks. */
    void reset(Roster roster) {
        vital.clear();
        vital.addAll(roster.getUrgentList());
        vital.addAll(roster.getVitalList());
        repeats.clear();
        gatheringUs = 0;
    }

    void hear(ShardBatch batch) {
        economises = batch.getBeatMs() > 0;
        gatheringUs = batch.getGatheringMs() * 1_000L;
    }

    boolean isRepeat(GatewayItem item, long nowUs) {
        return economises && repeats.isRepeat(item, nowUs);
    }

    /** Whether the item is a report that may wait. If so it is noted, with its index in the next batch. */
    boolean gathers(GatewayItem item, int index, long nowUs) {
        return gatheringUs > 0
                && (Reports.isRoutineSample(item) || Reports.isOffer(item))
                && !vital.contains(item.getDevice())
                && gathered.add(new Gathered(index, nowUs));
    }

    /** Whether no transaction is likely to wait for the item, and time is too short to send a message for it alone. */
    boolean isIncidental(GatewayItem item) {
        return economises
                && switch (item.getKindCase()) {
                    case PATH, RADIO_VERSION, SPENDING -> true;
                    case OFFER ->
                        item.getOffer().getKind() == Offer.Kind.READY
                                && item.getOffer().hasAgeMs();
                    case REACHABLE_MS -> item.getReachableMs() == 0 && !vital.contains(item.getDevice());
                    default -> false;
                };
    }

    /** Whether a report will have waited for long enough by then. */
    boolean isDue(long byUs) {
        return !gathered.isEmpty() && byUs - gathered.get(0).atUs >= gatheringUs;
    }

    /** Adds their waits to the ages of the reports in a batch that counts as sent at that time. */
    void age(List<GatewayItem> batch, long sentUs) {
        for (Gathered report : gathered) {
            batch.set(report.index, Reports.afterWaiting(batch.get(report.index), Math.max(0, sentUs - report.atUs)));
        }
    }

    /** The next batch has gone, or is given up. */
    void clear() {
        gathered.clear();
    }
}
