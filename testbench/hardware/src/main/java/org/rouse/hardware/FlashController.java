package org.rouse.hardware;

import static org.rouse.hardware.Physics.FLASH_CHUNK_BYTES;
import static org.rouse.hardware.Physics.FLASH_CHUNK_US;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.rouse.device.Board;

/** Makes one device's flash writes take their time, one after another, for one spell of power. */
final class FlashController {
    private static final int MAX_QUEUED_BYTES = Board.FLASH_BYTES;

    private final Agenda agenda;
    private final Flash flash;
    private final Runnable written;
    private final ArrayDeque<Write> queue = new ArrayDeque<>(2);
    private int queuedBytes;
    private long startedAtUs;

    FlashController(Agenda agenda, Flash flash, Runnable written) {
        this.agenda = agenda;
        this.flash = flash;
        this.written = written;
    }

    boolean isBusy() {
        return !queue.isEmpty();
    }

    byte[] read(int offset, int length) {
        Objects.checkFromIndexSize(offset, length, Board.FLASH_BYTES);
        return flash.read(offset, length);
    }

    void write(int offset, byte[] bytes) {
        Objects.checkFromIndexSize(offset, bytes.length, Board.FLASH_BYTES);
        if (bytes.length == 0 || queuedBytes + bytes.length > MAX_QUEUED_BYTES) {
            throw new IllegalStateException(
                    "firmware asked to write " + bytes.length + " bytes of flash behind " + queuedBytes + " others");
        }
        queuedBytes += bytes.length;
        queue.add(new Write(offset, bytes.clone()));
        if (queue.size() == 1) {
            start(queue.element());
        }
    }

    void erase(int page, int slice) {
        byte[] blank = new byte[slice == Board.ERASE_SLICES - 1 ? Board.PAGE_BYTES : 0];
        Arrays.fill(blank, Board.BLANK);
        agenda.after(FLASH_CHUNK_US, () -> {
            flash.write(page * Board.PAGE_BYTES, blank);
            written.run();
        });
    }

    /** Earlier chunks of the write in progress have landed and later ones have not. The present one may do anything. */
    void cutPower(RandomGenerator random) {
        Write write = queue.peek();
        queue.clear();
        if (write == null || agenda.nowUs() == startedAtUs) {
            return;
        }
        int chunk = (int) Math.min((agenda.nowUs() - startedAtUs) / FLASH_CHUNK_US, write.chunks() - 1);
        int from = chunk * FLASH_CHUNK_BYTES;
        byte[] torn = Arrays.copyOf(write.bytes, Math.min(write.bytes.length, from + FLASH_CHUNK_BYTES));
        byte[] old = flash.read(write.offset, torn.length);
        int firstBad = random.nextInt(4) == 0 ? torn.length : random.nextInt(from, torn.length);
        boolean garbles = random.nextBoolean();
        for (int at = firstBad; at < torn.length; at++) {
            torn[at] = garbles ? (byte) random.nextInt() : old[at];
        }
        flash.write(write.offset, torn);
    }

    private void start(Write write) {
        startedAtUs = agenda.nowUs();
        agenda.after(write.chunks() * FLASH_CHUNK_US, () -> {
            if (queue.isEmpty()) {
                return;
            }
            queue.remove();
            queuedBytes -= write.bytes.length;
            flash.write(write.offset, write.bytes);
            if (!queue.isEmpty()) {
                start(queue.element());
            }
            written.run();
        });
    }

    private static final class Write {
        final int offset;
        final byte[] bytes;

        Write(int offset, byte[] bytes) {
            this.offset = offset;
            this.bytes = bytes;
        }

        int chunks() {
            return (bytes.length + FLASH_CHUNK_BYTES - 1) / FLASH_CHUNK_BYTES;
        }
    }
}
