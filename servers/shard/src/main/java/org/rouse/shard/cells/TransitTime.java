package org.rouse.shard.cells;

import org.rouse.messages.Reports;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Offer;

/**
 * How long a gateway's batch was on its way, which the times in its items do not count.
 *
 * <p>Votes that answer a prepare, and readies that cover one, need none of this: the leader dates them from its own asking.
 *
 * @param atMostMs it includes the way to the gateway of the stamp that the batch echoes
 * @param atLeastMs for samples, which are never dated before they were taken, since timers count from that date
 */
record TransitTime(long atMostMs, long atLeastMs) {
    /** Of a batch that echoes no stamp of this leader's. No sensor's offer in it is young enough to count. */
    static final TransitTime UNKNOWN = new TransitTime(2_000, 0);

    /** Rules allow for so much error in any sample's date. */
    private static final long USUAL_ERROR_MS = 1_000;

    /** No connection outlasts such a delay. */
    private static final long LONGEST_MS = 3_600_000;

    /** The item with the delay that its batch may or may not have had. Rules go by none that the gateway has claimed. */
    static GatewayItem withDoubt(GatewayItem item, int unsureMs, int clusterVersion) {
        if (!item.hasSample()) {
            return item;
        }
        return item.toBuilder()
                .setSample(item.getSample().toBuilder()
                        .setMayBeOlderMs(doubtMs(unsureMs))
                        .setUnsureMs(
                                clusterVersion >= 6
                                        ? bounded(unsureMs
                                                + Integer.toUnsignedLong(
                                                        item.getSample().getUnsureMs()))
                                        : 0))
                .build();
    }

    /** What rules must allow for. */
    static int doubtMs(int unsureMs) {
        return unsureMs <= USUAL_ERROR_MS ? 0 : unsureMs;
    }

    static int bounded(long unsureMs) {
        return (int) Math.max(0, Math.min(unsureMs, LONGEST_MS));
    }

    /** With a wait in the leader's own queues, which no round trip can tell from a slow way to the gateway. */
    TransitTime longerBy(long waitedUs) {
        return new TransitTime(atMostMs + (waitedUs + 999) / 1_000, atLeastMs + waitedUs / 1_000);
    }

    /** The item as it stands on arrival. */
    GatewayItem aged(GatewayItem item) {
        Offer offer = item.getOffer();
        if (offer.hasAgeMs() && offer.getKind() == Offer.Kind.WITH_REPORT) {
            return item.toBuilder()
                    .setOffer(offer.toBuilder().setAgeMs(Reports.older(offer.getAgeMs(), atMostMs)))
                    .build();
        }
        if (atLeastMs > 0 && item.hasSample() && !item.getSample().hasAfterPreviousMs()) {
            return item.toBuilder()
                    .setSample(item.getSample().toBuilder()
                            .setAgeMs(Reports.older(item.getSample().getAgeMs(), atLeastMs)))
                    .build();
        }
        if (atLeastMs > 0 && item.getReachableMs() > 0) {
            // Zero would mean until further notice.
            return item.toBuilder()
                    .setReachableMs((int) Math.max(1, item.getReachableMs() - atLeastMs))
                    .build();
        }
        return item;
    }
}
