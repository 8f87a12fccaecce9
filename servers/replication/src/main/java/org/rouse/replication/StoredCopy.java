package org.rouse.replication;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.rouse.replication.proto.Entry;
import org.rouse.replication.store.Snapshot;
import org.rouse.replication.store.StoredLog;

/** What a disk has of a group's machine: the chunks of its snapshot, and the entries after it. The last may not be committed. */
public record StoredCopy(List<ByteString> snapshot, List<ByteString> entries) {
    static StoredCopy of(StoredLog log) {
        Snapshot snapshot = log.snapshot();
        List<ByteString> chunks = snapshot == null ? List.of(ByteString.EMPTY) : snapshot.chunks();
        ByteString fragments = chunks.get(0);
        int term = snapshot == null ? 0 : snapshot.header().getLast().getTerm();
        List<ByteString> entries = new ArrayList<>();
        for (Entry entry : log.entries()) {
            fragments = (entry.getTerm() == term ? fragments : ByteString.EMPTY).concat(entry.getFragment());
            term = entry.getTerm();
            if (entry.hasCommand()) {
                entries.add(fragments.concat(entry.getCommand()));
                fragments = ByteString.EMPTY;
            }
        }
        return new StoredCopy(chunks.subList(1, chunks.size()), entries);
    }
}
