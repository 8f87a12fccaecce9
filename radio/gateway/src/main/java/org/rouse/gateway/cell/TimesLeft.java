package org.rouse.gateway.cell;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.rouse.wire.Downlink;

/**
 * What the shard has said is left of a device's long holds after its boot. It goes with the news that the boot is logged, which the device
 * asks for until it has heard it. A delay on the way only makes a hold longer.
 */
final class TimesLeft {
    /** A device that has not heard by then is hardly in reach, and the shard's release ends its holds. */
    private static final long KEPT_US = 60_000_000;

    private Map<Long, Integer> leftMsById = Map.of();
    private int incarnation;
    private long toldUs;

    void told(Map<Long, Integer> leftMs, int ofIncarnation, long nowUs) {
        if (!leftMs.isEmpty()) {
            leftMsById = new TreeMap<>(leftMs);
            incarnation = ofIncarnation;
            toldUs = nowUs;
        }
    }

    boolean areOwed(Peer peer, long nowUs) {
        return !leftMsById.isEmpty() && peer.incarnation == incarnation && nowUs - toldUs < KEPT_US;
    }

    List<Downlink.TimeLeft> items(Peer peer, long nowUs) {
        int goneMs = (int) ((nowUs - toldUs) / 1_000);
        return leftMsById.entrySet().stream()
                .map(left ->
                        new Downlink.TimeLeft(peer.address(), left.getKey(), Math.max(0, left.getValue() - goneMs)))
                .toList();
    }
}
