package org.rouse.replication.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rouse.replication.disk.Disk;
import org.rouse.replication.proto.Batch;
import org.rouse.replication.proto.Change;

/**
 * One append-only log for all of a node's groups. Safe to call from any thread.
 *
 * <p>One sync is under way at a time, and carries every change that arrived during the last. Each start begins a new
 * segment, so a torn tail is never written after. A segment is deleted when every group has a durable base in a later
 * one; once the log is over twice what it needs to be, the group with the oldest base has it written again.
 */
public final class NodeLog {
    private static final int SPARE_SEGMENTS = 4;
    private static final long MAX_BACKLOG_BYTES = 512L << 20;
    /** An empty group with this before its name records a removal, and is carried forward like any other. */
    private static final String LEFT = "\0left ";

    private final Disk disk;
    private final FatalErrorHandler halt;
    private final long segmentBytes;
    private final SnapshotFiles files;
    private final LogContents contents = new LogContents();
    private Sync next = new Sync();
    private boolean syncing;
    private boolean segmentOpen;

    /** Reads the disk, and halts the node if it is damaged. */
    public NodeLog(Disk disk, FatalErrorHandler halt, long segmentBytes) {
        this.disk = disk;
        this.halt = halt;
        this.segmentBytes = segmentBytes;
        files = new SnapshotFiles(disk, halt);
        try {
            contents.read(disk);
            files.keepOnly(contents.groups.values().stream()
                    .map(GroupImage::snapshotFile)
                    .toList());
        } catch (Disk.WriteException failure) {
            halt.cannotWrite(disk, failure);
        } catch (IOException failure) {
            halt.cannotRead(disk, failure);
        }
    }

    public synchronized List<String> groups() {
        return contents.groups.keySet().stream()
                .filter(group -> !group.startsWith(LEFT))
                .toList();
    }

    /** Whether this node has ever removed its copy of the group. */
    public synchronized boolean hasLeft(String group) {
        return contents.groups.containsKey(LEFT + group);
    }

    /** Blocks while it reads the snapshot. */
    public StoredLog read(String group) {
        Change base = Objects.requireNonNullElse(base(group), Change.getDefaultInstance());
        return new StoredLog(base.getStanding(), readSnapshot(base.getSnapshotFile()), base.getEntriesList());
    }

    void remove(String group, Runnable durable) {
        write(
                Change.newBuilder()
                        .setGroup(LEFT + group)
                        .setKind(Change.Kind.BASE)
                        .build(),
                () -> {});
        write(Change.newBuilder().setGroup(group).setKind(Change.Kind.REMOVAL).build(), durable);
    }

    SnapshotFiles files() {
        return files;
    }

    synchronized @Nullable Change base(String group) {
        GroupImage image = contents.groups.get(group);
        return image == null ? null : image.base();
    }

    synchronized Change baseAfter(String group, long snapshotIndex, long snapshotFile) {
        return contents.image(group).baseAfter(snapshotIndex, snapshotFile);
    }

    /** Returns null if there is no such snapshot, or if it is damaged and the node has halted. */
    @Nullable
    Snapshot readSnapshot(long file) {
        try {
            return file == 0 ? null : files.read(file);
        } catch (IOException failure) {
            halt.cannotRead(disk, failure);
            return null;
        }
    }

    /** Of one group's changes that are synced together, only the last is told. */
    void write(Change change, Runnable durable) {
        boolean overrun;
        synchronized (this) {
            enqueue(change);
            next.told.put(change.getGroup(), durable);
            overrun = next.bytes > MAX_BACKLOG_BYTES;
        }
        if (overrun) {
            halt.cannotWrite(disk, new IOException("it is " + (MAX_BACKLOG_BYTES >> 20) + " MB behind"));
        }
        startSync();
    }

    private void enqueue(Change change) {
        GroupImage before = contents.groups.get(change.getGroup());
        if (change.getKind() != Change.Kind.UPDATE
                && before != null
                && before.snapshotFile() != 0
                && before.snapshotFile() != change.getSnapshotFile()) {
            next.replacedSnapshots.add(before.snapshotFile());
        }
        contents.apply(change);
        next.batch.addChanges(change);
        next.bytes += change.getSerializedSize();
    }

    private void startSync() {
        synchronized (this) {
            if (syncing || next.bytes == 0 || halt.isHalted()) {
                return;
            }
            syncing = true;
        }
        disk.whenReady(this::sync);
    }

    private void sync() {
        Sync sync;
        List<ByteBuffer> bytes = new ArrayList<>();
        long segment;
        long offset;
        boolean begins;
        synchronized (this) {
            sync = next;
            next = new Sync();
            offset = contents.end.getPreviousBytes();
            begins = !segmentOpen || offset >= segmentBytes;
            if (begins) {
                segmentOpen = true;
                contents.segments.add(contents.segments.isEmpty() ? 1 : contents.segments.getLast() + 1);
                offset = FileFrames.add(bytes, 0, contents.end.build().toByteArray());
            }
            segment = contents.segments.getLast();
        }
        long end = FileFrames.add(bytes, offset, sync.batch.build().toByteArray());
        Runnable durable = () -> {
            sync.told.values().forEach(Runnable::run);
            finish(sync, segment, end);
            startSync();
        };
        append(Format.SEGMENT.file(segment), bytes, begins ? () -> mark(segment, durable) : durable);
    }

    /** Nothing in a segment is promised to anybody until its loss would be noticed. */
    private void mark(long segment, Runnable then) {
        append(Format.NEWEST.file(segment), List.of(), () -> {
            synchronized (this) {
                contents.marks.forEach(older -> files.delete(Format.NEWEST, older));
                contents.marks.clear();
                contents.marks.add(segment);
            }
            then.run();
        });
    }

    private void append(String file, List<ByteBuffer> bytes, Runnable then) {
        disk.append(Disk.Lane.LOG, file, bytes, failure -> {
            if (failure == null) {
                then.run();
            } else {
                halt.cannotWrite(disk, failure);
            }
        });
    }

    private synchronized void finish(Sync sync, long segment, long end) {
        syncing = false;
        contents.end.setPreviousSegment(segment).setPreviousBytes(end);
        sync.batch.getChangesList().forEach(change -> contents.noteDurable(change, segment));
        sync.replacedSnapshots.forEach(file -> files.delete(Format.SNAPSHOT, file));
        Map.Entry<String, Long> oldest = contents.baseSegments.isEmpty()
                ? Map.entry("", segment)
                : Collections.min(contents.baseSegments.entrySet(), Map.Entry.comparingByValue());
        while (contents.segments.getFirst() < oldest.getValue()) {
            files.delete(Format.SEGMENT, contents.segments.removeFirst());
        }
        GroupImage laggard = contents.groups.get(oldest.getKey());
        if (laggard != null && isWasteful()) {
            enqueue(laggard.base());
        }
    }

    private boolean isWasteful() {
        long neededBytes = 0;
        for (GroupImage image : contents.groups.values()) {
            neededBytes += image.bytes();
        }
        return contents.segments.size() > SPARE_SEGMENTS + 2 * neededBytes / segmentBytes;
    }

    private static final class Sync {
        final Batch.Builder batch = Batch.newBuilder();
        final Map<String, Runnable> told = new LinkedHashMap<>();
        final List<Long> replacedSnapshots = new ArrayList<>();
        long bytes;
    }
}
