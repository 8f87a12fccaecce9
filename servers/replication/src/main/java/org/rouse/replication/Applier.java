package org.rouse.replication;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.rouse.replication.proto.Entry;
import org.rouse.replication.proto.Rejoined;
import org.rouse.replication.proto.SnapshotHeader;
import org.rouse.replication.store.GroupStore;
import org.rouse.replication.store.Snapshot;

/** Gives committed entries to the machine, joins large ones together again, and takes the snapshots. */
final class Applier {
    private static final int HEAP_BYTES_PER_ENTRY = 120;

    private final LogSizes logSizes;
    private final Executor background;
    private final double stagger;
    private final ReplayingMachine machine;
    private final GroupStore store;
    private final MemberIncarnation boot;
    private final TreeMap<String, Rejoined> rejoined = new TreeMap<>();
    private ByteString fragments = ByteString.EMPTY;
    private long fence;
    private int lastTerm;
    private long snapshotBytes;
    private long bytesSinceSnapshot;
    private long encodedIndex;
    private boolean overridden;
    private boolean closed;

    Applier(MemberContext memberContext, ReplayingMachine machine, GroupStore store, MemberIncarnation boot) {
        logSizes = memberContext.logSizes();
        background = memberContext.memberServices().background();
        // Members would otherwise all snapshot at the same entry, leaving no quorum with a quiet disk.
        stagger = memberContext.random().nextDouble(1, 1.25);
        this.machine = machine;
        this.store = store;
        this.boot = boot;
    }

    void apply(Raft raft, long index) {
        Entry entry = raft.entry(index);
        if (entry.getTerm() != lastTerm) {
            lastTerm = entry.getTerm();
            fragments = ByteString.EMPTY;
        }
        if (entry.hasCommand()) {
            byte[] whole = fragments.concat(entry.getCommand()).toByteArray();
            fragments = ByteString.EMPTY;
            overridden = false;
            machine.apply(index, entry.getTerm(), whole);
        } else if (entry.hasFragment()) {
            fragments = fragments.concat(entry.getFragment());
        } else if (entry.hasRejoined()) {
            note(entry.getRejoined(), raft);
        } else if (entry.hasFence()) {
            fence = Math.max(fence, entry.getFence());
        }
        bytesSinceSnapshot += weight(entry);
        long least = logSizes.snapshotAfterBytes();
        long dueBytes = machine.isBehind() ? 8 * least : Math.max(least / 8, Math.min(8 * least, 2 * snapshotBytes));
        // At the multiples MicroRaft would otherwise take a snapshot of its own, and wait for the disk.
        if (bytesSinceSnapshot >= stagger * dueBytes || index % logSizes.snapshotEveryEntries() == 0) {
            compact(raft, index);
        }
    }

    long fence() {
        return fence;
    }

    /** Snapshots say so from now until an entry is applied. */
    void override() {
        overridden = true;
    }

    /** The log is being replaced, so a snapshot that is still being encoded is of no use. */
    void close() {
        closed = true;
    }

    /** The first chunk is the unfinished large entry, if any. The others are the machine's. Any thread may encode it. */
    Supplier<Snapshot> snapshot(SnapshotHeader.Builder header) {
        ByteString unfinished = fragments;
        machine.snapshotEndsAt(header.getLast().getIndex());
        Supplier<MachineImage> captured = machine.snapshot();
        header.addAllRejoined(rejoined.values()).setFence(fence).setOverridden(overridden);
        return () -> {
            List<ByteString> chunks = new ArrayList<>();
            chunks.add(unfinished);
            MachineImage image = captured.get();
            chunks.addAll(image.chunks());
            return Snapshot.of(header, chunks, image.files(), logSizes.pieceBytes());
        };
    }

    void restore(Raft raft, Snapshot snapshot) {
        List<ByteString> chunks = snapshot.chunks();
        fragments = chunks.get(0);
        lastTerm = snapshot.header().getLast().getTerm();
        snapshot.header().getRejoinedList().forEach(record -> note(record, raft));
        machine.snapshotEndsAt(snapshot.header().getLast().getIndex());
        fence = snapshot.header().getFence();
        snapshotBytes = snapshot.bytes();
        machine.restore(new MachineImage(chunks.subList(1, chunks.size()), snapshot.files()));
        overridden = snapshot.header().getOverridden();
        if (overridden) {
            machine.overridden();
        }
    }

    /** The disk keeps its entries until the snapshot is encoded and saved. */
    private void compact(Raft raft, long index) {
        SnapshotHeader header = raft.headerAt(index).build();
        Supplier<Snapshot> captured = snapshot(header.toBuilder());
        // The time of any other entry says nothing of when the machine's last one was made.
        if (raft.entry(index).hasCommand()) {
            raft.receipts().noteSnapshot(header.getLast());
        }
        raft.compact(header, tailStart(raft, index));
        bytesSinceSnapshot = 0;
        store.inBackground(captured, background, snapshot -> {
            if (!closed && index > encodedIndex) {
                encodedIndex = index;
                snapshotBytes = snapshot.bytes();
                raft.encoded(snapshot);
                store.compact(snapshot);
            }
        });
    }

    private void note(Rejoined record, Raft raft) {
        rejoined.put(record.getNode(), record);
        boot.committed(record, raft);
    }

    /** A short tail stays in memory, so that a member a little behind does not need the snapshot. */
    private long tailStart(Raft raft, long snapshotIndex) {
        long lowest = Math.max(raft.firstIndex(), snapshotIndex + 1 - logSizes.snapshotEveryEntries() / 10);
        long start = snapshotIndex + 1;
        long bytes = 0;
        while (start > lowest && bytes < logSizes.snapshotAfterBytes() / 2) {
            bytes += weight(raft.entry(--start));
        }
        return start;
    }

    private static int weight(Entry entry) {
        return entry.getSerializedSize() + HEAP_BYTES_PER_ENTRY;
    }
}
