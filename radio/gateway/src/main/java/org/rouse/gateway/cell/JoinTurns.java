package org.rouse.gateway.cell;

import java.util.Collection;

/**
 * Spaces out the joins of a cell's new devices. All at once they would fill the channel, and each would pay for standing
 * in its queue. A few may go together, so a small cell never waits.
 */
final class JoinTurns {
    /** Several times the airtime of a join and a first report, which leaves room for the rules that they set off. */
    private static final long A_HOP_US = 65_000;

    /** The first turn comes when every new device should have had its challenge. */
    private static final long A_CHALLENGE_US = 28_000;

    private static final long TOGETHER_US = 1_000_000;

    private final Collection<Peer> peers;
    private long takenUntilUs = Long.MIN_VALUE / 2;

    JoinTurns(Collection<Peer> peers) {
        this.peers = peers;
    }

    /** Books a turn, and gives its time. A device that has joined before may have parts pending, so it never waits. */
    long book(Peer peer, long nowUs) {
        if (!isNew(peer)) {
            return nowUs;
        }
        if (takenUntilUs < nowUs) {
            takenUntilUs = nowUs + peers.stream().filter(JoinTurns::isNew).count() * A_CHALLENGE_US;
        }
        long turnUs = Math.max(nowUs, takenUntilUs - TOGETHER_US);
        takenUntilUs += peer.path().hops() * A_HOP_US;
        return turnUs;
    }

    private static boolean isNew(Peer peer) {
        return peer.incarnation == 0;
    }
}
