package org.rouse.replication.store;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.replication.proto.Entry;
import org.rouse.replication.proto.Standing;

/** All that a member holds: the entries follow the snapshot, or start at index 1. */
public record StoredLog(Standing standing, @Nullable Snapshot snapshot, List<Entry> entries) {
    public long firstIndex() {
        return snapshot == null ? 1 : snapshot.index() + 1;
    }
}
