package org.rouse.coordinator;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.LongSupplier;
import org.rouse.replication.disk.Disk;

/** A disk that can tell when it has become slow, or has stopped finishing its changes. Such a disk reports no failure, and its node goes on answering. */
final class WatchedDisk implements Disk {
    private static final long PATIENCE_US = 5_000_000;

    /** One change may be a whole snapshot. This allows a second for each megabyte. */
    private static final long PATIENCE_US_A_BYTE = 1;

    private static final long MOST_PATIENCE_US = 60_000_000;

    private static final long IDLE_US = 3_000_000;

    private final Disk disk;
    private final LongSupplier nowUs;
    private final SyncTimes syncTimes = new SyncTimes();
    private final Backlog log = new Backlog();
    private final Backlog bulk = new Backlog();

    private final class Backlog {
        private int changes;
        private long waitingBytes;
        private long movedUs;

        synchronized Done add(long bytes, boolean isTimed, Done done) {
            waitingBytes += bytes;
            if (changes++ == 0) {
                movedUs = nowUs.getAsLong();
            }
            return failure -> {
                remove(bytes, isTimed);
                done.finished(failure);
            };
        }

        private synchronized void remove(long bytes, boolean isTimed) {
            if (isTimed) {
                syncTimes.add(nowUs.getAsLong() - movedUs, bytes, nowUs.getAsLong());
            }
            waitingBytes -= bytes;
            changes--;
            movedUs = nowUs.getAsLong();
        }

        synchronized boolean isIdle() {
            return changes == 0 && nowUs.getAsLong() - movedUs > IDLE_US;
        }

        synchronized boolean isStuck() {
            long patienceUs = Math.min(PATIENCE_US + PATIENCE_US_A_BYTE * waitingBytes, MOST_PATIENCE_US);
            return changes > 0 && nowUs.getAsLong() - movedUs > patienceUs;
        }
    }

    WatchedDisk(Disk disk, LongSupplier nowUs) {
        this.disk = disk;
        this.nowUs = nowUs;
    }

    /** Any thread may ask. */
    boolean hangs() {
        return log.isStuck() || bulk.isStuck();
    }

    /** Whether commits that needed this disk would be late. Any thread may ask. */
    int slowSyncMs() {
        return syncTimes.slowSyncMs();
    }

    /** A node at rest writes nothing that could hang. Deleting a file that is not there syncs the folder. */
    void probeIfIdle(Done done) {
        if (log.isIdle() && bulk.isIdle()) {
            disk.delete(Lane.BULK, "probe", bulk.add(0, true, done));
        }
    }

    @Override
    public List<String> list() throws IOException {
        return disk.list();
    }

    @Override
    public long sizeBytes(String file) throws IOException {
        return disk.sizeBytes(file);
    }

    @Override
    public Space space() throws IOException {
        return disk.space();
    }

    @Override
    public byte[] read(String file) throws IOException {
        return disk.read(file);
    }

    @Override
    public byte[] read(String file, long offset, int length) throws IOException {
        return disk.read(file, offset, length);
    }

    @Override
    public byte[] secure(String file) throws IOException {
        return disk.secure(file);
    }

    @Override
    public void append(Lane lane, String file, List<ByteBuffer> bytes, Done done) {
        long size = 0;
        for (ByteBuffer piece : bytes) {
            size += piece.remaining();
        }
        disk.append(lane, file, bytes, backlog(lane).add(size, lane == Lane.LOG, done));
    }

    @Override
    public void whenReady(Runnable task) {
        disk.whenReady(task);
    }

    @Override
    public void delete(Lane lane, String file, Done done) {
        disk.delete(lane, file, backlog(lane).add(0, false, done));
    }

    private Backlog backlog(Lane lane) {
        return lane == Lane.LOG ? log : bulk;
    }
}
