package org.rouse.platform.mesh;

import static org.rouse.platform.Delays.MOST_JITTER_US;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.rouse.platform.Delays;

/**
 * Turns what has come from the other coordinators into {@link Delays}, and says who has fallen silent. It is kept on the
 * mesh's loop, and any thread may read it.
 *
 * <p>Long stalls count only if most links have them. Then the trouble is the network's or this node's, and another leader
 * would be no better. A single node that keeps stalling is not waited for. Stalls of all links at once are this node's {@link Deafness}.
 */
final class LinkMonitor {
    /** A beat, one packet that TCP had to send again after its 200 ms, and a beat to spare. */
    private static final long SILENCE_US = 2 * Mesh.BEAT_US + 200_000;

    /** So much jitter is within that already. All who hear a node on a good network thus miss it at the same moment. */
    private static final long SPARE_US = 2 * Mesh.BEAT_US;

    /** The next stall may well be longer than those seen: TCP doubles its wait at each loss. */
    private static final int STALL_MARGIN = 3;

    private static final int TRIPS_KEPT = 8;

    private final Map<String, ArrayDeque<Long>> tripsUs = new HashMap<>();
    private final Map<String, Reading> readings = new ConcurrentHashMap<>();
    private final Deafness deafness;
    private long readUs;
    /** Since when this node has run without a stall, during which messages wait unread. */
    private long listeningSinceUs;

    private record Reading(Delays delays, long silentFromUs, long heardUs, long readUs) {}

    LinkMonitor(Deafness deafness) {
        this.deafness = deafness;
    }

    void timed(String node, long roundTripUs) {
        ArrayDeque<Long> trips = tripsUs.computeIfAbsent(node, first -> new ArrayDeque<>());
        trips.add(roundTripUs);
        if (trips.size() > TRIPS_KEPT) {
            trips.remove();
        }
    }

    void read(List<MeshRoute> links, long nowUs) {
        listeningSinceUs = nowUs - readUs > SILENCE_US / 2 ? nowUs : listeningSinceUs;
        readUs = nowUs;
        long commonUs = commonStallUs(links, nowUs);
        for (MeshRoute link : links) {
            long heardUs = link.heardUs();
            long stallUs = Math.max(Math.max(commonUs, link.briefStallUs(nowUs)), deafness.excusesUs(heardUs, nowUs));
            long jitterUs = Math.min(MOST_JITTER_US, STALL_MARGIN * stallUs);
            ArrayDeque<Long> trips = tripsUs.get(link.node);
            long silentFromUs = link.wasEverHeard()
                    ? Math.max(heardUs, listeningSinceUs) + SILENCE_US + Math.max(0, jitterUs - SPARE_US)
                    : Long.MAX_VALUE;
            readings.put(
                    link.node,
                    new Reading(
                            new Delays(trips == null ? 0 : Collections.min(trips), jitterUs),
                            silentFromUs,
                            heardUs,
                            nowUs));
        }
    }

    Delays delays(String node) {
        Reading reading = readings.get(node);
        return reading == null ? Delays.NONE : reading.delays;
    }

    boolean isSilent(MeshRoute link, long nowUs) {
        Reading reading = readings.get(link.node);
        return reading != null
                && Math.min(nowUs, reading.readUs + Mesh.BEAT_US) >= reading.silentFromUs
                && reading.heardUs == link.heardUs();
    }

    private static long commonStallUs(List<MeshRoute> links, long nowUs) {
        long[] stallsUs = new long[links.size()];
        int live = 0;
        for (MeshRoute link : links) {
            if (nowUs - link.heardUs() < MOST_JITTER_US) {
                stallsUs[live++] = link.usualStallUs(nowUs);
            }
        }
        Arrays.sort(stallsUs, 0, live);
        return live == 0 ? 0 : stallsUs[(live - 1) / 2];
    }
}
