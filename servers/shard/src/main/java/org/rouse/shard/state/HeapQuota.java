package org.rouse.shard.state;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bytes of heap that a node's shards share, from any thread. One shard may use all that the others leave, and each may
 * always use an equal part, so one that is flooded starves no other. Together they stay below twice the limit, but for the
 * {@link SafetyReserve}.
 */
public final class HeapQuota {
    private final long limitBytes;
    private final Map<String, Long> usedBytes = new ConcurrentHashMap<>();
    private final AtomicLong totalBytes = new AtomicLong();

    public HeapQuota(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    public void use(String building, long bytes) {
        if (usedBytes.getOrDefault(building, -1L) == bytes) {
            return;
        }
        Long before = usedBytes.put(building, bytes);
        totalBytes.addAndGet(bytes - (before == null ? 0 : before));
    }

    public void forget(String building) {
        Long before = usedBytes.remove(building);
        totalBytes.addAndGet(before == null ? 0 : -before);
    }

    long totalBytes() {
        return totalBytes.get();
    }

    public long equalPartBytes() {
        return limitBytes / Math.max(1, usedBytes.size());
    }

    /** Whether the shard may use this much in place of what it does. */
    public boolean permits(String building, long bytes) {
        return bytes <= equalPartBytes()
                || totalBytes.get() - usedBytes.getOrDefault(building, 0L) + bytes <= limitBytes;
    }

    /**
     * The same with this share of the reserve. The neighbours count only for what they have beyond their equal parts, since lesser work may
     * always fill those.
     */
    public boolean permits(String building, long bytes, SafetyReserve share) {
        if (permits(building, bytes)) {
            return true;
        }
        long equalPart = equalPartBytes();
        long beyond = usedBytes.entrySet().stream()
                .filter(used -> !used.getKey().equals(building))
                .mapToLong(used -> Math.max(0, used.getValue() - equalPart))
                .sum();
        return share != SafetyReserve.NONE
                && (bytes <= share.widen(equalPart) || bytes + beyond <= share.widen(limitBytes));
    }
}
