package org.rouse.device.flash;

import static org.rouse.device.flash.RecordBytes.CHECKSUM_BYTES;
import static org.rouse.device.flash.RecordBytes.POSITION_BYTES;

import org.rouse.wire.ByteReader;
import org.rouse.wire.ByteWriter;

/** Reads a {@link RingLayout}. Its fields say where the last {@link #read} found things. */
final class RingReader implements StoreReader {
    final RingLayout layout;
    private final FlashImage.Source flash;

    /** The slot of the checkpoint that was read, or 1 if there is none. */
    int slot;

    long checkpointPosition;
    long endPosition;

    RingReader(RingLayout layout, FlashImage.Source flash) {
        this.layout = layout;
        this.flash = flash;
    }

    @Override
    public void read(Visitor visitor) {
        byte[] checkpoint = readCheckpoint();
        if (checkpoint.length > 0) {
            visitor.visit(checkpointPosition, checkpoint, false);
        }
        endPosition = checkpointPosition;
        while (true) {
            int size = RecordBytes.size(RecordBytes.claimedLength(readRing(RecordBytes.MOST_LENGTH_BYTES), 0));
            byte[] changes = size > layout.ringBytes() ? null : RecordBytes.changes(endPosition, readRing(size), 0);
            if (changes == null) {
                return;
            }
            visitor.visit(endPosition, changes, true);
            endPosition += size;
        }
    }

    private byte[] readCheckpoint() {
        byte[] newest = new byte[0];
        slot = 1;
        checkpointPosition = 0;
        int headBytes = POSITION_BYTES + layout.checkpointLengthBytes();
        for (int candidate = 0; candidate < 2; candidate++) {
            ByteReader head = new ByteReader(flash.read(candidate * layout.slotBytes(), headBytes));
            long position = head.fixed(POSITION_BYTES);
            int length = (int) Math.min(head.fixed(layout.checkpointLengthBytes()), layout.slotBytes());
            if (position <= checkpointPosition
                    || position >= PageLayout.MARK_POSITION
                    || headBytes + length + CHECKSUM_BYTES > layout.slotBytes()) {
                continue;
            }
            ByteReader body =
                    new ByteReader(flash.read(candidate * layout.slotBytes() + headBytes, length + CHECKSUM_BYTES));
            byte[] changes = body.bytes(length);
            if (body.fixed(CHECKSUM_BYTES) == RecordBytes.checksum(position, changes, 0, length)) {
                newest = changes;
                slot = candidate;
                checkpointPosition = position;
            }
        }
        return newest;
    }

    private byte[] readRing(int length) {
        int offset = (int) (endPosition % layout.ringBytes());
        int first = Math.min(length, layout.ringBytes() - offset);
        byte[] start = flash.read(layout.ringStart() + offset, first);
        return first == length
                ? start
                : new ByteWriter()
                        .bytes(start)
                        .bytes(flash.read(layout.ringStart(), length - first))
                        .toArray();
    }
}
