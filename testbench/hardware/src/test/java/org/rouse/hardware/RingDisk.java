package org.rouse.hardware;

import java.util.Arrays;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.rouse.device.BoardCondition;
import org.rouse.device.BoardServices;
import org.rouse.device.DeviceLog;
import org.rouse.device.Provisioning;
import org.rouse.device.Reading;
import org.rouse.device.flash.Journal;
import org.rouse.tuples.Value;

/** A journal on bytes that can be overwritten, as a gateway has them and as firmware up to 0.4.1 took its flash to be. */
final class RingDisk implements BoardServices {
    final Journal journal;

    private final byte[] bytes;
    private byte[] writing = {};
    private int offset;

    RingDisk(byte[] bytes) {
        this.bytes = bytes;
        journal = Journal.onDisk(this);
    }

    void step() {
        if (writing.length > 0) {
            System.arraycopy(writing, 0, bytes, offset, writing.length);
            writing = new byte[0];
            journal.written();
        }
        journal.flush();
    }

    /** The write under way leaves any mix of old, new and garbled bytes. */
    byte[] afterPowerCut(RandomGenerator random) {
        byte[] copy = bytes.clone();
        int whole = random.nextInt(3) == 0 ? writing.length : random.nextInt(writing.length + 1);
        System.arraycopy(writing, 0, copy, offset, whole);
        for (int at = whole; at < writing.length && random.nextInt(4) > 0; at++) {
            copy[offset + at] = (byte) random.nextInt();
        }
        return copy;
    }

    @Override
    public byte[] readFlash(int from, int length) {
        return Arrays.copyOfRange(bytes, from, from + length);
    }

    @Override
    public void writeFlash(int at, byte[] written) {
        offset = at;
        writing = written;
    }

    @Override
    public Provisioning provisioning() {
        return JournalModel.DEVICE;
    }

    @Override
    public long uptimeUs() {
        return 0;
    }

    @Override
    public int payloadLimitBytes() {
        return 0;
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
