package org.rouse.replication.store;

import java.util.ArrayList;
import java.util.List;
import org.rouse.replication.proto.Change;
import org.rouse.replication.proto.Entry;
import org.rouse.replication.proto.Standing;

/** What a replay of the log would give for one group. Its entries are the objects that the running member holds. */
final class GroupImage {
    private final String group;
    private final long firstIndex;
    private final long snapshotFile;
    private final List<Entry> entries = new ArrayList<>();
    private Standing standing = Standing.getDefaultInstance();
    private long bytes;

    GroupImage(Change base) {
        group = base.getGroup();
        firstIndex = base.getFirstIndex();
        snapshotFile = base.getSnapshotFile();
        update(base);
    }

    void update(Change change) {
        long kept = change.getFirstIndex() - firstIndex;
        if (kept < 0 || kept > entries.size()) {
            throw new IllegalStateException("the log of " + group + " has a gap at index " + change.getFirstIndex());
        }
        while (entries.size() > kept) {
            bytes -= entries.remove(entries.size() - 1).getSerializedSize();
        }
        for (Entry entry : change.getEntriesList()) {
            entries.add(entry);
            bytes += entry.getSerializedSize();
        }
        standing = change.getStanding();
    }

    Change base() {
        return baseAfter(firstIndex - 1, snapshotFile);
    }

    Change baseAfter(long snapshotIndex, long file) {
        return Change.newBuilder()
                .setGroup(group)
                .setKind(Change.Kind.BASE)
                .setStanding(standing)
                .setSnapshotFile(file)
                .setFirstIndex(snapshotIndex + 1)
                .addAllEntries(entries.subList((int) (snapshotIndex + 1 - firstIndex), entries.size()))
                .build();
    }

    long snapshotFile() {
        return snapshotFile;
    }

    long bytes() {
        return bytes;
    }
}
