package org.rouse.device.flash;

import static org.rouse.device.flash.RecordBytes.CHECKSUM_BYTES;
import static org.rouse.device.flash.RecordBytes.POSITION_BYTES;

import org.rouse.device.BoardFlash;
import org.rouse.wire.ByteWriter;
import org.rouse.wire.DevicePool;

/**
 * Where things are in storage that can be overwritten: two checkpoint slots, and then a ring of {@link RecordBytes records}. A gateway
 * keeps its wired equipment so, and so did firmware up to 0.4.1.
 *
 * <pre>
 * checkpoint:  position (6)  length (2)  changes  checksum (4)
 * </pre>
 *
 * <p>Wired equipment with the points of several {@code boards} has so many times the room, and 4 bytes for a checkpoint's length.
 */
public record RingLayout(int boards) {
    private static final int SLOT_BYTES = 8 * 1024;

    public static RingLayout of(int points) {
        return new RingLayout(DevicePool.boards(points));
    }

    public int bytes() {
        return BoardFlash.FLASH_BYTES * boards;
    }

    int ringBytes() {
        return bytes() - ringStart();
    }

    int slotBytes() {
        return SLOT_BYTES * boards;
    }

    int ringStart() {
        return 2 * slotBytes();
    }

    int checkpointLengthBytes() {
        return boards == 1 ? 2 : 4;
    }

    byte[] checkpoint(long position, byte[] changes) {
        ByteWriter out = new ByteWriter()
                .fixed(position, POSITION_BYTES)
                .fixed(changes.length, checkpointLengthBytes())
                .bytes(changes);
        if (out.size() + CHECKSUM_BYTES > slotBytes()) {
            throw new IllegalStateException("a checkpoint of " + out.size() + " bytes is past the limits in RamBudget");
        }
        return out.fixed(RecordBytes.checksum(position, changes, 0, changes.length), CHECKSUM_BYTES)
                .toArray();
    }
}
