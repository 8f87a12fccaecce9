package org.rouse.hardware;

import static org.rouse.device.BoardFlash.CHUNK_BYTES;
import static org.rouse.hardware.Physics.ERASE_SLICE_US;
import static org.rouse.hardware.Physics.FLASH_CHUNK_US;

import java.util.ArrayDeque;
import java.util.random.RandomGenerator;

/** Makes one device's flash writes and erases take their time, one after another, for one spell of power. */
final class FlashController {
    private static final int MAX_QUEUED = 1024;

    private sealed interface Job {}

    @SuppressWarnings("ArrayRecordComponent") // Private, and never compared or changed.
    private record Write(int offset, byte[] bytes) implements Job {
        int chunks() {
            return (bytes.length + CHUNK_BYTES - 1) / CHUNK_BYTES;
        }
    }

    private record Slice(int page, int slice) implements Job {}

    private final Agenda agenda;
    private final NorFlash flash;
    private final Runnable done;
    private final ArrayDeque<Job> queue = new ArrayDeque<>(2);
    private long startedAtUs;

    FlashController(Agenda agenda, NorFlash flash, Runnable done) {
        this.agenda = agenda;
        this.flash = flash;
        this.done = done;
    }

    boolean isBusy() {
        return !queue.isEmpty();
    }

    int pages() {
        return flash.pages();
    }

    byte[] read(int offset, int length) {
        return flash.read(offset, length);
    }

    void write(int offset, byte[] bytes) {
        add(new Write(offset, bytes.clone()));
    }

    void erase(int page, int slice) {
        add(new Slice(page, slice));
    }

    void cutPower(RandomGenerator random) {
        if (queue.peek() instanceof Write write && agenda.nowUs() > startedAtUs) {
            int chunk = (int) Math.min((agenda.nowUs() - startedAtUs) / FLASH_CHUNK_US, write.chunks() - 1);
            flash.tearWrite(write.offset, write.bytes, chunk, random);
        }
        queue.clear();
        flash.cutPower(random);
    }

    private void add(Job job) {
        if (queue.size() == MAX_QUEUED) {
            throw new IllegalStateException("firmware has queued " + MAX_QUEUED + " writes and erases of flash");
        }
        queue.add(job);
        if (queue.size() == 1) {
            start(job);
        }
    }

    private void start(Job job) {
        startedAtUs = agenda.nowUs();
        if (job instanceof Write write) {
            flash.checkWrite(write.offset, write.bytes.length);
            agenda.after(write.chunks() * FLASH_CHUNK_US, this::finish);
        } else if (job instanceof Slice slice) {
            flash.beginSlice(slice.page, slice.slice);
            agenda.after(ERASE_SLICE_US, this::finish);
        }
    }

    private void finish() {
        Job job = queue.poll();
        if (job == null) {
            return;
        }
        if (job instanceof Write write) {
            flash.write(write.offset, write.bytes);
        } else {
            flash.endSlice();
        }
        if (!queue.isEmpty()) {
            start(queue.element());
        }
        done.run();
    }
}
