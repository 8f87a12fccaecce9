package org.rouse.simulation.play;

import java.util.List;
import org.rouse.messages.proto.ShardStatus;

/** Sums over all shards, and how many devices that have power hold a lock. */
public record Survey(int joined, int undecided, int pendingParts, long committed, long aborted, int lockedDevices) {
    public static final Survey NOTHING = new Survey(0, 0, 0, 0, 0, 0);

    public static Survey of(List<ShardStatus> shards, int lockedDevices) {
        return new Survey(
                shards.stream().mapToInt(ShardStatus::getJoined).sum(),
                shards.stream().mapToInt(ShardStatus::getUndecided).sum(),
                shards.stream().mapToInt(ShardStatus::getPendingParts).sum(),
                shards.stream().mapToLong(ShardStatus::getCommitted).sum(),
                shards.stream().mapToLong(ShardStatus::getAborted).sum(),
                lockedDevices);
    }

    boolean isIdle() {
        return undecided == 0 && pendingParts == 0 && lockedDevices == 0;
    }
}
