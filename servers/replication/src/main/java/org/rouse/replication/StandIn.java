package org.rouse.replication;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.platform.Loop;
import org.rouse.replication.proto.Envelope;

/**
 * Says that a member is alive while one long task holds up its loop, as when it installs a large site or takes over a
 * large shard. An election would only give the same task to the next leader. It runs on another loop, so it stops with
 * the process and its network. No safety rests on it: all that it can do is put an election off, and only for so long.
 */
final class StandIn {
    private static final long EVERY_US = 50_000;
    private static final long HELD_UP_AFTER_US = 100_000;
    private static final long LONGEST_US = 5_000_000;

    private final Seat seat;
    private final Loop loop;
    private volatile @Nullable Brief brief;
    private volatile boolean dismissed;

    private record Brief(long givenUs, List<String> nodes, Envelope message) {}

    StandIn(Seat seat) {
        this.seat = seat;
        loop = seat.aides().standIn();
        loop.execute(this::look);
    }

    /** From the member's loop, at each tick and change of leader: what to say if no other brief follows. */
    void brief(List<String> nodes, Envelope message) {
        brief = new Brief(seat.nowUs(), nodes, message);
    }

    void dismiss() {
        dismissed = true;
    }

    private void look() {
        if (dismissed) {
            return;
        }
        long nowUs = loop.nowUs();
        Brief last = brief;
        if (last != null && nowUs - last.givenUs > HELD_UP_AFTER_US && nowUs - last.givenUs < LONGEST_US) {
            byte[] bytes = last.message.toByteArray();
            last.nodes.forEach(node -> seat.transport().send(node, seat.mailbox(), bytes));
        }
        // On round times, so that one wake serves all of the node's members.
        loop.after(EVERY_US - Math.floorMod(nowUs, EVERY_US), this::look);
    }
}
