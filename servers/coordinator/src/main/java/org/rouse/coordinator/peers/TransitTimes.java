package org.rouse.coordinator.peers;

import java.util.HashMap;
import java.util.Map;
import org.rouse.coordinator.proto.Postmark;

/**
 * Tells how long other coordinators' messages were held up on their way. A message's <b>lag</b> is its time of arrival less its time of
 * sending, each on its own node's monotonic clock. It was held up for at least as long as that exceeds the least lag of late.
 * Any thread may use it.
 */
final class TransitTimes {
    /** Two clocks drift apart by one part in so many at most. */
    private static final long DRIFT = 5_000;

    /** A clock that has stood still, as on a suspended machine, misleads for two of these at most. */
    private static final long WINDOW_US = 5_000_000;

    private final Map<String, Peer> peers = new HashMap<>();
    private long life;

    private record Lag(long us, long seenUs) {
        long loosenedTo(long nowUs) {
            return us + (nowUs - seenUs) / DRIFT;
        }
    }

    /** A window ends only with a message, so the last one outlasts any silence. */
    private static final class Peer {
        final long life;
        long windowBeganUs;
        Lag least;
        Lag leastBefore;

        Peer(long life, Lag first) {
            this.life = life;
            windowBeganUs = first.seenUs;
            least = first;
            leastBefore = first;
        }
    }

    synchronized Postmark postmark(long nowUs, long wallUs) {
        life = life == 0 ? wallUs - nowUs : life;
        return Postmark.newBuilder().setLife(life).setSentUs(nowUs).build();
    }

    /** Takes note of a message. One of release 0.4.0 has no postmark, and counts as prompt. */
    synchronized long heldUpUs(String from, Postmark mark, long nowUs) {
        if (mark.equals(Postmark.getDefaultInstance())) {
            return 0;
        }
        Lag lag = new Lag(nowUs - mark.getSentUs(), nowUs);
        Peer peer = peers.get(from);
        if (peer == null || peer.life != mark.getLife()) {
            peer = new Peer(mark.getLife(), lag);
            peers.put(from, peer);
        }
        if (nowUs - peer.windowBeganUs >= WINDOW_US) {
            peer.windowBeganUs = nowUs;
            peer.leastBefore = peer.least;
            peer.least = lag;
        } else if (lag.us < peer.least.loosenedTo(nowUs)) {
            peer.least = lag;
        }
        return lag.us - Math.min(peer.least.loosenedTo(nowUs), peer.leastBefore.loosenedTo(nowUs));
    }
}
