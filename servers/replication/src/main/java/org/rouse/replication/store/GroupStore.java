package org.rouse.replication.store;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rouse.replication.disk.Disk;
import org.rouse.replication.proto.Change;
import org.rouse.replication.proto.Entry;
import org.rouse.replication.proto.Standing;

/**
 * One member's share of the node's log, used on that member's loop. Changes gather until {@link #flush}, which writes
 * them as one atomic record without waiting. Whatever promises them to others must go through {@link #afterSync}.
 */
public final class GroupStore {
    private final String group;
    private final NodeLog log;
    private final Executor loop;
    private final List<Entry> unwritten = new ArrayList<>();
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private long firstUnwrittenIndex = 1;
    private boolean changed;
    private long writes;
    private long syncedWrites;
    private final LongSupplier nowUs;
    /** When the disk was given the oldest write that is not synced, or finished the one before. */
    private long waitingSinceUs;

    private long syncUs;
    private long syncBeforeUs;
    private boolean compacting;
    private @Nullable Snapshot latestOwn;
    private int replacements;
    private final GroupFiles files;
    /** The snapshot that the last base names, synced or not. */
    private long baseFile;

    /** {@code inTransit} gives the files of the snapshots that the member is sending or being sent. */
    public GroupStore(
            String group, NodeLog log, Executor loop, LongSupplier nowUs, Supplier<Collection<SharedFile>> inTransit) {
        files = new GroupFiles(log.files(), loop, inTransit);
        this.nowUs = nowUs;
        this.group = group;
        this.log = log;
        this.loop = loop;
    }

    /** Blocks while it reads the snapshot. */
    public StoredLog open() {
        Change base = log.base(group);
        if (base == null) {
            return replace(Standing.getDefaultInstance(), null, 0);
        }
        firstUnwrittenIndex = base.getFirstIndex() + base.getEntriesCount();
        // An earlier member of this process may have left changes that are not yet synced.
        changed = true;
        StoredLog stored = log.read(group);
        baseFile = base.getSnapshotFile();
        if (stored.snapshot() != null) {
            files.found(baseFile, stored.snapshot());
        }
        return stored;
    }

    public void append(Entry entry) {
        unwritten.add(entry);
        changed = true;
    }

    public void truncateFrom(long index) {
        firstUnwrittenIndex = Math.min(firstUnwrittenIndex, index);
        unwritten.subList((int) (index - firstUnwrittenIndex), unwritten.size()).clear();
        changed = true;
    }

    public void standingChanged() {
        changed = true;
    }

    public boolean hasChanges() {
        return changed;
    }

    public void flush(Standing standing) {
        write(Change.newBuilder()
                .setStanding(standing)
                .setFirstIndex(firstUnwrittenIndex)
                .addAllEntries(unwritten));
        firstUnwrittenIndex += unwritten.size();
        unwritten.clear();
        changed = false;
    }

    /** How long a sync takes just now. One slow sync may be chance, so it is the shorter of the last two. */
    public long syncUs() {
        return Math.min(syncUs, syncBeforeUs);
    }

    public boolean isSynced() {
        return !changed && syncedWrites == writes;
    }

    /** Runs the task once every change so far is durable, which may be at once. */
    public void afterSync(Runnable task) {
        if (isSynced() && waiters.isEmpty()) {
            task.run();
        } else {
            waiters.add(new Waiter(changed ? writes + 1 : writes, task));
        }
    }

    /** Goes on in a step of the member, where a failure of the task halts the node like any other. */
    public <T> void inBackground(Supplier<T> task, Executor background, Consumer<T> then) {
        CompletableFuture<T> work = CompletableFuture.supplyAsync(task, background);
        var unused = work.whenComplete((result, failure) -> loop.execute(() -> then.accept(work.join())));
    }

    /** Saves this member's own snapshot in the background, then drops the entries that it covers. */
    public void compact(Snapshot snapshot) {
        latestOwn = snapshot;
        if (compacting) {
            return;
        }
        compacting = true;
        latestOwn = null;
        int replacementsBefore = replacements;
        // It goes behind what the machine has written beside the log, which these entries could no longer bring back.
        files.save(snapshot, number -> Disk.Lane.BULK, file -> {
            if (replacements == replacementsBefore) {
                write(log.baseAfter(group, snapshot.index(), file).toBuilder());
                rebased(file);
            } else {
                discard(file);
            }
            compacting = false;
            if (latestOwn != null) {
                compact(latestOwn);
            }
        });
    }

    /** Writes a file that is to replace the whole log, for {@link #replace} or {@link #discard}. */
    public void save(Snapshot snapshot, LongConsumer saved) {
        files.save(snapshot, Disk.Lane::incoming, saved);
    }

    public IncomingSnapshot receive() {
        return new IncomingSnapshot(files);
    }

    public void discard(long file) {
        log.files().delete(Format.SNAPSHOT, file);
        files.release(file);
    }

    /** Puts a saved snapshot, or nothing, in place of all that the member held. */
    public StoredLog replace(Standing standing, @Nullable Snapshot snapshot, long file) {
        StoredLog stored = new StoredLog(standing, snapshot, List.of());
        replacements++;
        latestOwn = null;
        unwritten.clear();
        firstUnwrittenIndex = stored.firstIndex();
        write(Change.newBuilder()
                .setKind(Change.Kind.BASE)
                .setStanding(standing)
                .setSnapshotFile(file)
                .setFirstIndex(firstUnwrittenIndex));
        changed = false;
        rebased(file);
        return stored;
    }

    public void remove() {
        log.remove(group, files.deletionOfAll());
    }

    private void rebased(long file) {
        long former = baseFile;
        baseFile = file;
        afterSync(() -> files.release(former));
    }

    private void write(Change.Builder change) {
        if (syncedWrites == writes) {
            waitingSinceUs = nowUs.getAsLong();
        }
        long write = ++writes;
        log.write(change.setGroup(group).build(), () -> loop.execute(() -> synced(write)));
    }

    private void synced(long write) {
        syncedWrites = write;
        syncBeforeUs = syncUs;
        syncUs = nowUs.getAsLong() - waitingSinceUs;
        waitingSinceUs += syncUs;
        while (!waiters.isEmpty() && waiters.getFirst().write <= write) {
            waiters.removeFirst().task.run();
        }
    }

    private record Waiter(long write, Runnable task) {}
}
