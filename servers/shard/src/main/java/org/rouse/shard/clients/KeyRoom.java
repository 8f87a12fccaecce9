package org.rouse.shard.clients;

import java.util.ArrayDeque;
import java.util.function.Predicate;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Urgency;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.HeapQuota;
import org.rouse.shard.state.KeyBook;

/**
 * Whether there is room to keep one more key's answer. An answer's size is known only once it is decided, so ordinary
 * keys can overfill their room. That is why {@code safety} has a room of its own, and not the last part of theirs.
 */
final class KeyRoom {
    private static final long MOST_BYTES = 4L << 30;
    /** While every snapshot carries the answers, or a disk is short of space. */
    private static final long MOST_CRAMPED_BYTES = 256L << 20;

    private static final long MOST_SAFETY_BYTES = 16L << 20;

    /** A few lines may read large tuples, and the key book counts their answer only once it is committed. */
    private static final long MOST_UNCOMMITTED_BYTES = 4L << 20;

    /** By this much the transactions that were admitted together may overfill the room, before the rest are aborted. */
    private static final long MOST_EXCESS_BYTES = 16L << 20;

    private static final int PARTS_OF_A_SHARE = 8;

    private final LeaderContext context;
    private final KeyBook keys;
    private final Predicate<String> hasDiskRoom;
    /** The {@code safety} answers of this leader that the key book still has, oldest first. */
    private final ArrayDeque<Kept> safety = new ArrayDeque<>();

    private long safetyBytes;
    private long uncommittedBytes;

    private record Kept(long steadyUs, int bytes) {}

    KeyRoom(LeaderContext context, KeyBook keys, Predicate<String> hasDiskRoom) {
        this.hasDiskRoom = hasDiskRoom;
        this.context = context;
        this.keys = keys;
    }

    boolean admits(Urgency urgency) {
        HeapQuota answers = context.heapLimits().answers();
        if (keys.bytes() < mostBytes()
                && answers.permits(context.building(), heapBytes())
                && uncommittedBytes < MOST_UNCOMMITTED_BYTES
                && context.log().hasRoom()) {
            return true;
        }
        forgetOld();
        return urgency == Urgency.SAFETY
                && safetyBytes < Math.min(MOST_SAFETY_BYTES, answers.equalPartBytes() / PARTS_OF_A_SHARE);
    }

    /** Whether a transaction that has been admitted, and may have waited among thousands, must not commit after all. */
    boolean isOverfullFor(Urgency urgency) {
        return urgency != Urgency.SAFETY
                && (uncommittedBytes >= MOST_EXCESS_BYTES
                        || !context.heapLimits()
                                .answers()
                                .permits(context.building(), heapBytes() - MOST_EXCESS_BYTES));
    }

    void decided(Urgency urgency, Decision decision) {
        int bytes = decision.getSerializedSize();
        uncommittedBytes += bytes;
        context.log().afterCommit(() -> uncommittedBytes -= bytes);
        if (urgency == Urgency.SAFETY) {
            forgetOld();
            safety.add(new Kept(context.steadyUs(), bytes));
            safetyBytes += bytes;
        }
    }

    /** Large answers come faster than a busy follower writes them out, so they count as if they stayed in the heap. */
    private long heapBytes() {
        return Math.max(keys.heapBytes(), keys.outsizeBytes());
    }

    private long mostBytes() {
        return hasDiskRoom.test(context.building()) ? MOST_BYTES : MOST_CRAMPED_BYTES;
    }

    private void forgetOld() {
        while (!safety.isEmpty() && safety.element().steadyUs < context.steadyUs() - KeyBook.KEPT_US) {
            safetyBytes -= safety.remove().bytes;
        }
    }
}
