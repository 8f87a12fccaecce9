package org.rouse.hardware;

import java.util.Optional;
import java.util.random.RandomGenerator;
import org.rouse.device.BoardCondition;
import org.rouse.device.BoardFlash;
import org.rouse.device.BoardServices;
import org.rouse.device.DeviceLog;
import org.rouse.device.Provisioning;
import org.rouse.device.Reading;
import org.rouse.device.flash.Journal;
import org.rouse.tuples.Value;
import org.rouse.wire.Frame;

/** A journal on flash with no board and no clock around it, for one spell of power. Its owner ends each write by hand. */
final class JournalBench implements BoardServices, BoardFlash {
    private static final byte[] NO_WRITE = {};

    private final Provisioning provisioning;
    private final NorFlash flash;
    private final Journal journal;
    private final int[] erases;
    private byte[] writing = NO_WRITE;
    private int offset;
    private boolean erasing;
    private long bytesWritten;

    JournalBench(Provisioning provisioning, NorFlash flash) {
        this.provisioning = provisioning;
        this.flash = flash;
        erases = new int[flash.pages()];
        journal = Journal.onFlash(this, this);
    }

    Journal journal() {
        return journal;
    }

    boolean isBusy() {
        return erasing || writing.length > 0;
    }

    boolean isErasing() {
        return erasing;
    }

    long bytesWritten() {
        return bytesWritten;
    }

    /** What is left of the page that was last written, after the start of that write. */
    int roomInPage() {
        return PAGE_BYTES - offset % PAGE_BYTES;
    }

    int[] erases() {
        return erases.clone();
    }

    /** Ends the write or slice that is under way, and lets the journal begin the next. */
    void step() {
        if (isBusy()) {
            if (erasing) {
                flash.endSlice();
            } else {
                flash.write(offset, writing);
            }
            erasing = false;
            writing = NO_WRITE;
            journal.written();
        }
        journal.flush();
    }

    /** The flash as a power cut would leave it now. */
    NorFlash afterPowerCut(RandomGenerator random) {
        NorFlash copy = flash.copy();
        if (writing.length > 0) {
            copy.tearWrite(offset, writing, random.nextInt(writing.length) / CHUNK_BYTES, random);
        }
        copy.cutPower(random);
        return copy;
    }

    @Override
    public int flashPages() {
        return flash.pages();
    }

    @Override
    public byte[] readFlash(int from, int length) {
        return flash.read(from, length);
    }

    @Override
    public void writeFlash(int at, byte[] bytes) {
        requireIdle();
        flash.checkWrite(at, bytes.length);
        offset = at;
        writing = bytes;
        bytesWritten += bytes.length;
    }

    @Override
    public void eraseFlash(int page, int slice) {
        requireIdle();
        flash.beginSlice(page, slice);
        erasing = true;
        erases[page] += slice == 0 ? 1 : 0;
    }

    private void requireIdle() {
        if (isBusy()) {
            throw new IllegalStateException("the journal has begun a write before its last has ended");
        }
    }

    @Override
    public Provisioning provisioning() {
        return provisioning;
    }

    @Override
    public long uptimeUs() {
        return 0;
    }

    @Override
    public int payloadLimitBytes() {
        return Frame.MAX_PAYLOAD_BYTES;
    }

    @Override
    public Optional<Reading> sense(int point) {
        return Optional.empty();
    }

    @Override
    public void drive(int point, Value value) {}

    @Override
    public Optional<Value> position(int point) {
        return Optional.empty();
    }

    @Override
    public BoardCondition fitness() {
        return BoardCondition.OK;
    }

    @Override
    public long nextWindowUs() {
        return 0;
    }

    @Override
    public DeviceLog log() {
        return DeviceLog.NONE;
    }
}
