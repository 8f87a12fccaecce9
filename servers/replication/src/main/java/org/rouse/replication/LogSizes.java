package org.rouse.replication;

/**
 * When to cut, snapshot and roll over. Every node uses {@link #DEFAULT}; a fault test shrinks them, so that a short
 * run meets snapshots and segment changes.
 *
 * @param pieceBytes the most of one entry or snapshot that travels or is logged in one piece
 * @param snapshotAfterBytes the log between two snapshots is twice the last of them, but from an eighth of this to eight times
 *     this. A start replays it, with code that is not yet compiled
 * @param snapshotEveryEntries a snapshot is also taken at each multiple of this index
 */
public record LogSizes(int pieceBytes, long snapshotAfterBytes, int snapshotEveryEntries, long segmentBytes) {
    public static final LogSizes DEFAULT = new LogSizes(256 << 10, 8 << 20, 200_000, 4 << 20);

    public LogSizes {
        if (pieceBytes < 1 || snapshotAfterBytes < 1 || snapshotEveryEntries < 100 || segmentBytes < 1024) {
            throw new IllegalArgumentException("Sizes must be positive, with 100 entries and 1 KB segments at least.");
        }
    }

    /** MicroRaft sets room aside for all the entries between two snapshots, which is a megabyte for each member at the usual size. */
    LogSizes forOneOfMany() {
        return new LogSizes(pieceBytes, snapshotAfterBytes, Math.min(snapshotEveryEntries, 20_000), segmentBytes);
    }

    /** How large a machine should let a shared file grow. Until then every snapshot carries it. */
    public int sharedFileBytes() {
        return (int) Math.min(1 << 20, snapshotAfterBytes / 8);
    }

    int maxUncommittedEntries() {
        return snapshotEveryEntries / 10;
    }

    /** What may be on its way to one member. */
    long windowBytes() {
        return 8L * pieceBytes;
    }
}
