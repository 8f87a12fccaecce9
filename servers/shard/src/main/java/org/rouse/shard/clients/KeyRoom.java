package org.rouse.shard.clients;

import java.util.ArrayDeque;
import java.util.function.Predicate;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Urgency;
import org.rouse.shard.leading.Tenure;
import org.rouse.shard.state.Allowance;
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
    private static final int PARTS_OF_A_SHARE = 8;

    private final Tenure tenure;
    private final KeyBook keys;
    private final Predicate<String> hasDiskRoom;
    /** The {@code safety} answers of this leader that the key book still has, oldest first. */
    private final ArrayDeque<Kept> safety = new ArrayDeque<>();

    private long safetyBytes;

    private record Kept(long steadyUs, int bytes) {}

    KeyRoom(Tenure tenure, KeyBook keys, Predicate<String> hasDiskRoom) {
        this.hasDiskRoom = hasDiskRoom;
        this.tenure = tenure;
        this.keys = keys;
    }

    boolean admits(Urgency urgency) {
        Allowance answers = tenure.heap().answers();
        // Large answers come faster than a busy follower writes them out, so they count as if they stayed in the heap.
        long heapBytes = Math.max(keys.heapBytes(), keys.outsizeBytes());
        if (keys.bytes() < mostBytes()
                && answers.permits(tenure.building(), heapBytes)
                && tenure.log().hasRoom()) {
            return true;
        }
        forgetOld();
        return urgency == Urgency.SAFETY
                && safetyBytes < Math.min(MOST_SAFETY_BYTES, answers.equalPartBytes() / PARTS_OF_A_SHARE);
    }

    void decided(Urgency urgency, Decision decision) {
        if (urgency == Urgency.SAFETY) {
            forgetOld();
            safety.add(new Kept(tenure.steadyUs(), decision.getSerializedSize()));
            safetyBytes += decision.getSerializedSize();
        }
    }

    private long mostBytes() {
        return tenure.clusterVersion() >= KeyBook.ON_DISK_SINCE_VERSION && hasDiskRoom.test(tenure.building())
                ? MOST_BYTES
                : MOST_CRAMPED_BYTES;
    }

    private void forgetOld() {
        while (!safety.isEmpty() && safety.element().steadyUs < tenure.steadyUs() - KeyBook.KEPT_US) {
            safetyBytes -= safety.remove().bytes;
        }
    }
}
