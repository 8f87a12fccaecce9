package org.rouse.shard.state;

/** What a node's shards may keep of the things that clients can make grow. The rest of the heap is for their copies. */
public record Heap(Allowance tuples, Allowance answers, Allowance outcomes, Allowance followed) {
    /** A snapshot is one array, which cannot reach 2 GiB. */
    private static final long MOST_TUPLE_BYTES = 768L << 20;

    public static Heap of(long bytes) {
        return new Heap(
                new Allowance(Math.min(MOST_TUPLE_BYTES, bytes / 8)),
                new Allowance(bytes / 8),
                new Allowance(bytes / 64),
                new Allowance(Math.min(MOST_TUPLE_BYTES, bytes / 8)));
    }

    /** The node no longer has a replica of this shard. */
    public void forget(String building) {
        tuples.forget(building);
        answers.forget(building);
        outcomes.forget(building);
        followed.forget(building);
    }
}
