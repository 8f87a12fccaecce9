package org.rouse.coordinator;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.LongSupplier;
import org.rouse.replication.disk.Disk;

/** A disk that can tell when it has stopped finishing its changes. Such a disk reports no failure, and its node goes on answering. */
final class WatchedDisk implements Disk {
    private final Disk disk;
    private final LongSupplier nowUs;
    private final Backlog log = new Backlog(5_000_000);
    /** One change there may be a whole snapshot. */
    private final Backlog bulk = new Backlog(60_000_000);

    private final class Backlog {
        private final long patienceUs;
        private int changes;
        private long movedUs;

        Backlog(long patienceUs) {
            this.patienceUs = patienceUs;
        }

        synchronized Done add(Done done) {
            if (changes++ == 0) {
                movedUs = nowUs.getAsLong();
            }
            return failure -> {
                remove();
                done.finished(failure);
            };
        }

        private synchronized void remove() {
            changes--;
            movedUs = nowUs.getAsLong();
        }

        synchronized boolean isStuck() {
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

    @Override
    public List<String> list() throws IOException {
        return disk.list();
    }

    @Override
    public byte[] read(String file) throws IOException {
        return disk.read(file);
    }

    @Override
    public byte[] secure(String file) throws IOException {
        return disk.secure(file);
    }

    @Override
    public void append(Lane lane, String file, List<ByteBuffer> bytes, Done done) {
        disk.append(lane, file, bytes, backlog(lane).add(done));
    }

    @Override
    public void whenReady(Runnable task) {
        disk.whenReady(task);
    }

    @Override
    public void delete(Lane lane, String file, Done done) {
        disk.delete(lane, file, backlog(lane).add(done));
    }

    private Backlog backlog(Lane lane) {
        return lane == Lane.LOG ? log : bulk;
    }
}
