package org.rouse.replication.disk.simulated;

import static java.util.Objects.requireNonNull;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.rouse.platform.Loop;
import org.rouse.replication.disk.Disk;

/** A disk in memory whose syncs take virtual time. It outlives the nodes that use it: call {@link #crash} between. */
public final class SimulatedDisk implements Disk {
    public static final long USUAL_SYNC_US = 500;
    private static final int BYTES_PER_US = 500;
    private static final Space BOUNDLESS = new Space(1L << 40, 1L << 40);

    private final Loop clock;
    private final RandomGenerator random;
    private final Map<String, Contents> files = new TreeMap<>();
    private final Map<Lane, ArrayDeque<Change>> waiting = new EnumMap<>(Lane.class);
    private long syncUs = USUAL_SYNC_US;
    private long capacityBytes = Long.MAX_VALUE;
    private boolean failNextSync;

    public SimulatedDisk(Loop clock, RandomGenerator random) {
        this.clock = clock;
        this.random = random;
    }

    @Override
    public List<String> list() {
        return List.copyOf(files.keySet());
    }

    @Override
    public long sizeBytes(String file) throws IOException {
        return contents(file).length;
    }

    @Override
    public Space space() {
        return capacityBytes == Long.MAX_VALUE
                ? BOUNDLESS
                : new Space(Math.max(0, capacityBytes - usedBytes()), capacityBytes);
    }

    @Override
    public byte[] read(String file) throws IOException {
        return read(file, 0, contents(file).length);
    }

    @Override
    public byte[] read(String file, long offset, int length) throws IOException {
        Contents contents = contents(file);
        if (offset + length > contents.length) {
            throw new IOException(file + " has a missing end");
        }
        return Arrays.copyOfRange(contents.bytes, (int) offset, (int) offset + length);
    }

    private Contents contents(String file) throws IOException {
        Contents contents = files.get(file);
        if (contents == null) {
            throw new FileNotFoundException(file);
        }
        return contents;
    }

    @Override
    public byte[] secure(String file) throws IOException {
        byte[] bytes = read(file);
        requireNonNull(files.get(file)).onlyCachedFrom = Integer.MAX_VALUE;
        return bytes;
    }

    @Override
    public void append(Lane lane, String file, List<ByteBuffer> bytes, Done done) {
        enqueue(lane, new Change(file, bytes, done));
    }

    @Override
    public void delete(Lane lane, String file, Done done) {
        enqueue(lane, new Change(file, null, done));
    }

    /** Cuts the power. A write under way is lost, torn or whole; those behind it are lost; nobody is told. */
    public void crash() {
        for (ArrayDeque<Change> queue : waiting.values()) {
            Change underWay = queue.peek();
            if (underWay != null && random.nextInt(3) > 0) {
                make(underWay, random.nextBoolean() ? underWay.size() : random.nextInt(underWay.size() + 1));
            }
            queue.clear();
        }
        files.values().forEach(Contents::loseCache);
    }

    /** Crashes, and loses every file. */
    public void wipe() {
        crash();
        files.clear();
    }

    /** Another disk with what is durable on this one now. Start a node on it later to roll that node back. */
    public SimulatedDisk copy() {
        SimulatedDisk copy = new SimulatedDisk(clock, random);
        files.forEach((name, contents) -> copy.files.put(name, contents.copy()));
        return copy;
    }

    /** Each sync from now on takes between half and one and a half times this. */
    public void setSyncUs(long syncUs) {
        this.syncUs = syncUs;
    }

    /** A write that would pass this size fails part way. */
    public void setCapacityBytes(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Until the power is cut, a part of that write can be read although it is not durable. */
    public void failNextSync() {
        failNextSync = true;
    }

    /** Flips one bit of one file, if there is any. */
    public void corrupt() {
        List<Contents> written = new ArrayList<>(files.values());
        written.removeIf(contents -> contents.length == 0);
        if (!written.isEmpty()) {
            Contents victim = written.get(random.nextInt(written.size()));
            victim.bytes[random.nextInt(victim.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        }
    }

    public long usedBytes() {
        return files.values().stream().mapToLong(contents -> contents.length).sum();
    }

    @Override
    public String toString() {
        return "the simulated disk";
    }

    private void enqueue(Lane lane, Change change) {
        ArrayDeque<Change> queue = waiting.computeIfAbsent(lane, unused -> new ArrayDeque<>());
        queue.add(change);
        if (queue.size() == 1) {
            begin(queue, change);
        }
    }

    private void begin(ArrayDeque<Change> queue, Change change) {
        // A probe changes nothing and draws nothing, so how often a node probes moves no other sync's time.
        boolean isProbe = change.bytes == null && !files.containsKey(change.file);
        clock.after(
                (isProbe ? syncUs : syncUs / 2 + random.nextLong(syncUs + 1)) + change.size() / BYTES_PER_US, () -> {
                    if (queue.peek() != change) {
                        return;
                    }
                    queue.remove();
                    IOException failure = finish(change);
                    if (!queue.isEmpty()) {
                        begin(queue, queue.element());
                    }
                    change.done.finished(failure);
                });
    }

    private @Nullable IOException finish(Change change) {
        int size = change.size();
        if (failNextSync) {
            failNextSync = false;
            Contents before = files.get(change.file);
            int durableBytes = (before == null ? 0 : before.length) + random.nextInt(size + 1);
            make(change, size);
            Contents after = files.get(change.file);
            if (after != null) {
                after.onlyCachedFrom = Math.min(after.onlyCachedFrom, durableBytes);
            }
            return new IOException(change.file + ": Input/output error");
        }
        long roomBytes = capacityBytes == Long.MAX_VALUE ? size : Math.max(0, capacityBytes - usedBytes());
        make(change, (int) Math.min(size, roomBytes));
        return size > roomBytes ? new IOException(change.file + ": No space left on device") : null;
    }

    private void make(Change change, int limitBytes) {
        if (change.bytes == null) {
            files.remove(change.file);
            return;
        }
        Contents contents = files.computeIfAbsent(change.file, unused -> new Contents());
        int end = contents.length + limitBytes;
        if (end > contents.bytes.length) {
            contents.bytes = Arrays.copyOf(contents.bytes, Math.max(end, contents.length * 3 / 2));
        }
        for (ByteBuffer piece : change.bytes) {
            int length = Math.min(piece.remaining(), end - contents.length);
            piece.get(piece.position(), contents.bytes, contents.length, length);
            contents.length += length;
        }
    }

    /** An append, or a deletion if it has no bytes. */
    private static final class Change {
        final String file;
        final @Nullable List<ByteBuffer> bytes;
        final Done done;

        Change(String file, @Nullable List<ByteBuffer> bytes, Done done) {
            this.file = file;
            this.bytes = bytes;
            this.done = done;
        }

        int size() {
            int size = 0;
            if (bytes != null) {
                for (ByteBuffer piece : bytes) {
                    size += piece.remaining();
                }
            }
            return size;
        }
    }

    private static final class Contents {
        byte[] bytes = new byte[0];
        int length;

        int onlyCachedFrom = Integer.MAX_VALUE;

        void loseCache() {
            length = Math.min(length, onlyCachedFrom);
            onlyCachedFrom = Integer.MAX_VALUE;
        }

        Contents copy() {
            Contents copy = new Contents();
            copy.bytes = Arrays.copyOf(bytes, length);
            copy.length = Math.min(length, onlyCachedFrom);
            return copy;
        }
    }
}
