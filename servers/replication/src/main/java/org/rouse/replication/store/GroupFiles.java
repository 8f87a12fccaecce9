package org.rouse.replication.store;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.rouse.replication.disk.Disk;

/**
 * One member's snapshots on disk and the {@link SharedFile}s that they name, used on that member's loop.
 *
 * <p>A shared file is durable before any snapshot that names it is begun, and the snapshot before the log names it. The file is deleted
 * only once the log has durably let go of every such snapshot. So a power cut leaves at worst files that nothing names, and the next
 * start deletes those.
 */
final class GroupFiles {
    private final SnapshotFiles files;
    private final Executor loop;
    private final Supplier<Collection<SharedFile>> inTransit;
    private final List<SharedFile> onDisk = new ArrayList<>();
    /** With who waits for each. */
    private final Map<SharedFile, List<Runnable>> writing = new HashMap<>();
    /** By the number of each snapshot that the log names, or yet may. */
    private final Map<Long, List<SharedFile>> needed = new HashMap<>();

    GroupFiles(SnapshotFiles files, Executor loop, Supplier<Collection<SharedFile>> inTransit) {
        this.files = files;
        this.loop = loop;
        this.inTransit = inTransit;
    }

    void found(long number, Snapshot snapshot) {
        needed.put(number, snapshot.files());
        onDisk.addAll(snapshot.files());
    }

    void save(Snapshot snapshot, LongFunction<Disk.Lane> laneByNumber, LongConsumer saved) {
        long number = files.nextNumber();
        Disk.Lane lane = laneByNumber.apply(number);
        needed.put(number, snapshot.files());
        writeInTurn(
                snapshot.files().iterator(),
                lane,
                () -> files.write(snapshot, lane, number, () -> loop.execute(() -> saved.accept(number))));
    }

    /** Begins to write a file of a snapshot that has yet to arrive whole. */
    void receive(SharedFile file) {
        write(file, Disk.Lane::incoming, () -> {});
    }

    Map<ByteString, SharedFile> byDigest() {
        Map<ByteString, SharedFile> known = new HashMap<>();
        onDisk.forEach(file -> known.put(file.digest(), file));
        return known;
    }

    /** The log on disk does not name this snapshot, and never will again. */
    void release(long number) {
        needed.remove(number);
        deleteUnneeded();
    }

    void deleteUnneeded() {
        if (onDisk.isEmpty()) {
            return;
        }
        Set<SharedFile> kept = new HashSet<>(inTransit.get());
        needed.values().forEach(kept::addAll);
        onDisk.stream().filter(file -> !kept.contains(file)).forEach(SharedFile::delete);
        onDisk.retainAll(kept);
    }

    /** Any thread may run the result. */
    Runnable deletionOfAll() {
        List<SharedFile> all = List.copyOf(onDisk);
        return () -> all.forEach(SharedFile::delete);
    }

    private void writeInTurn(Iterator<SharedFile> rest, Disk.Lane lane, Runnable then) {
        while (rest.hasNext()) {
            SharedFile file = rest.next();
            if (file.isInHeap()) {
                write(file, number -> lane, () -> writeInTurn(rest, lane, then));
                return;
            }
        }
        then.run();
    }

    private void write(SharedFile file, LongFunction<Disk.Lane> laneByNumber, Runnable then) {
        List<Runnable> waiting = writing.computeIfAbsent(file, first -> new ArrayList<>());
        waiting.add(then);
        if (waiting.size() > 1) {
            return;
        }
        long number = files.nextNumber();
        files.writeShared(
                file.unwrittenBytes(),
                laneByNumber.apply(number),
                number,
                () -> loop.execute(() -> {
                    file.written(files, number);
                    onDisk.add(file);
                    writing.remove(file);
                    waiting.forEach(Runnable::run);
                }));
    }
}
