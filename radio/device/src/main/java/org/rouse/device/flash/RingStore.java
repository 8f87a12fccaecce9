package org.rouse.device.flash;

import java.util.ArrayDeque;
import java.util.Arrays;
import org.rouse.device.BoardServices;

/**
 * Writes a {@link RingLayout}, on a gateway's disk.
 *
 * <p>A checkpoint overwrites the older slot, and the ring is reused only behind a whole one. Checkpoints are less than a ring
 * apart, so a record that finds the ring full always has one before it to wait for.
 */
final class RingStore implements RecordStore {
    private static final int CHECKPOINT_EVERY_BYTES = 6 * 1024;

    @SuppressWarnings("ArrayRecordComponent") // Private, and never compared or changed.
    private record Placed(long position, byte[] bytes) {
        long end() {
            return position + bytes.length;
        }
    }

    private final BoardServices board;
    private final RingLayout layout;
    private final ArrayDeque<Placed> records = new ArrayDeque<>(2);
    private final ArrayDeque<Placed> checkpoints = new ArrayDeque<>(1);

    private long appendedEnd;
    private long writtenEnd;
    private long lastCheckpointTaken;
    private long ringFreeTo;
    private int slotInUse;
    private int recordBytesInWrite;
    private boolean writesCheckpoint;

    RingStore(BoardServices board, RingReader found) {
        this.board = board;
        layout = found.layout;
        appendedEnd = found.endPosition;
        writtenEnd = found.endPosition;
        lastCheckpointTaken = found.checkpointPosition;
        ringFreeTo = found.checkpointPosition;
        slotInUse = found.slot;
    }

    @Override
    public void append(byte[] record) {
        records.add(new Placed(appendedEnd, record));
        appendedEnd += record.length;
    }

    /** A disk reads the same each time. */
    @Override
    public boolean resume(byte[] lastRecord) {
        return false;
    }

    @Override
    public boolean wantsCheckpoint() {
        return appendedEnd - lastCheckpointTaken >= (long) CHECKPOINT_EVERY_BYTES * layout.boards();
    }

    @Override
    public void checkpoint(long position, byte[] changes) {
        checkpoints.add(new Placed(position, layout.checkpoint(position, changes)));
        lastCheckpointTaken = position;
    }

    @Override
    public int unfinishedCheckpoints() {
        return checkpoints.size();
    }

    @Override
    public void proceed() {
        if (recordBytesInWrite > 0 || writesCheckpoint) {
            return;
        }
        Placed record = records.peek();
        Placed checkpoint = checkpoints.peek();
        if (record != null && record.end() - ringFreeTo <= layout.ringBytes()) {
            writeRecord(record);
        } else if (checkpoint != null && checkpoint.position <= writtenEnd) {
            // It goes in one piece, since each write costs a sync, whatever its size.
            writesCheckpoint = true;
            board.writeFlash((1 - slotInUse) * layout.slotBytes(), checkpoint.bytes);
        } else if (record != null) {
            throw new IllegalStateException(
                    "the ring is full at " + record.position + ", and no checkpoint can free it");
        }
    }

    @Override
    public boolean written() {
        if (writesCheckpoint) {
            writesCheckpoint = false;
            slotInUse = 1 - slotInUse;
            ringFreeTo = checkpoints.remove().position;
            return false;
        }
        writtenEnd += recordBytesInWrite;
        recordBytesInWrite = 0;
        boolean whole = writtenEnd == records.element().end();
        if (whole) {
            records.remove();
        }
        return whole;
    }

    @Override
    public void radioSends() {}

    /** A record that runs past the end of the ring takes two writes. */
    private void writeRecord(Placed record) {
        int from = (int) (writtenEnd - record.position);
        int offset = (int) (writtenEnd % layout.ringBytes());
        recordBytesInWrite = Math.min(record.bytes.length - from, layout.ringBytes() - offset);
        board.writeFlash(
                layout.ringStart() + offset, Arrays.copyOfRange(record.bytes, from, from + recordBytesInWrite));
    }
}
