package org.rouse.replication;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.replication.proto.Envelope;

/**
 * Tells nodes of release 0.3.0, which know nothing of {@link LoopLags}, that a member is alive while one long task holds up its loop, as when it installs a large site or takes over a
 * large shard. An election would only give the same task to the next leader. It runs on another loop, so it stops with
 * the process and its network. No safety rests on it: all that it can do is put an election off, and only for so long.
 */
final class StandIn {
    private static final long HELD_UP_AFTER_US = 100_000;
    private static final long LONGEST_US = 5_000_000;

    private final MemberContext memberContext;
    private volatile @Nullable Brief brief;

    private record Brief(long givenUs, List<String> nodes, Envelope message) {}

    StandIn(MemberContext memberContext) {
        this.memberContext = memberContext;
    }

    /** From the member's loop, at each tick and change of leader: what to say if no other brief follows. */
    void brief(List<String> nodes, Envelope message) {
        boolean wasDismissed = brief == null;
        brief = new Brief(memberContext.nowUs(), nodes, message);
        if (wasDismissed) {
            memberContext.failureDetector().employ(this);
        }
    }

    /** Until the next brief. */
    void dismiss() {
        brief = null;
    }

    /** False once it is dismissed. */
    boolean look(long nowUs) {
        Brief last = brief;
        if (last != null && nowUs - last.givenUs > HELD_UP_AFTER_US && nowUs - last.givenUs < LONGEST_US) {
            for (String node : last.nodes) {
                if (memberContext.failureDetector().tokenOf(node) == 0
                        && !memberContext.failureDetector().isLost(node)) {
                    memberContext.transport().send(node, memberContext.mailbox(), last.message.toByteArray());
                }
            }
        }
        return last != null;
    }
}
