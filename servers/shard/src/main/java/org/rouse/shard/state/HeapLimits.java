package org.rouse.shard.state;

import org.rouse.tuples.IndexedBag;

/** What a node's shards may keep of the things that clients can make grow. The rest of the heap is for their copies. */
public record HeapLimits(
        long bytes, HeapQuota tuples, HeapQuota answers, HeapQuota outcomes, HeapQuota followed, HeapQuota parcels) {
    /** A snapshot is one array, which cannot reach 2 GiB. */
    private static final long MOST_TUPLE_BYTES = 768L << 20;

    /** With the usual room for what waits to reach other sites. */
    public HeapLimits(long bytes, HeapQuota tuples, HeapQuota answers, HeapQuota outcomes, HeapQuota followed) {
        this(bytes, tuples, answers, outcomes, followed, new HeapQuota(Math.min(MOST_TUPLE_BYTES, bytes / 16)));
    }

    public static HeapLimits of(long bytes) {
        return new HeapLimits(
                bytes,
                new HeapQuota(Math.min(MOST_TUPLE_BYTES, bytes / 8)),
                new HeapQuota(bytes / 8),
                new HeapQuota(bytes / 64),
                new HeapQuota(Math.min(MOST_TUPLE_BYTES, bytes / 8)));
    }

    /** How many indexes each bag may have. One weighs half as much as its tuples, and all may take a quarter of the heap. */
    public int mostIndexes() {
        long tupleBytes = Math.max(1, tuples.totalBytes() + followed.totalBytes());
        return (int) Math.max(2, Math.min(IndexedBag.MOST_INDEXES, bytes / 2 / tupleBytes));
    }

    /** The node no longer has a replica of this shard. */
    public void forget(String building) {
        tuples.forget(building);
        answers.forget(building);
        outcomes.forget(building);
        followed.forget(building);
        parcels.forget(building);
    }
}
