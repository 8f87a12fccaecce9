package org.rouse.device.flash;

import java.util.zip.CRC32;
import org.rouse.device.Board;
import org.rouse.wire.ByteWriter;
import org.rouse.wire.DevicePool;

/**
 * Where things are in flash: two checkpoint slots, and a ring of journal records.
 *
 * <pre>
 * record:      length (varint, not zero)  changes  checksum (4)
 * checkpoint:  position (6)  length (2)   changes  checksum (4)
 * </pre>
 *
 * A position counts every byte that the ring has ever been given. Checksums cover it, so what an earlier lap left behind
 * reads as the end of the journal.
 *
 * <p>This layout is the same in every release, so no firmware takes an older one's flash for blank. The format grows only by
 * new kinds of change: see {@link ChangeCodec}.
 *
 * <p>Wired equipment with the points of several {@code boards} has so many times the room, and 4 bytes for a checkpoint's length.
 */
public record FlashLayout(int boards) {
    static final int CHECKSUM_BYTES = 4;
    static final int POSITION_BYTES = 6;

    private static final int SLOT_BYTES = 8 * 1024;

    /** Changing it would make all flash that has been written read as blank. */
    private static final int CHECKSUM_SEED = 1;

    public static FlashLayout of(int points) {
        return new FlashLayout(DevicePool.boards(points));
    }

    public int bytes() {
        return Board.FLASH_BYTES * boards;
    }

    public int ringBytes() {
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

    static byte[] record(long position, byte[] changes) {
        return new ByteWriter()
                .sized(changes)
                .fixed(checksum(position, changes), CHECKSUM_BYTES)
                .toArray();
    }

    byte[] checkpoint(long position, byte[] changes) {
        ByteWriter out = new ByteWriter()
                .fixed(position, POSITION_BYTES)
                .fixed(changes.length, checkpointLengthBytes())
                .bytes(changes);
        if (out.size() + CHECKSUM_BYTES > slotBytes()) {
            throw new IllegalStateException("a checkpoint of " + out.size() + " bytes is past the limits in RamBudget");
        }
        return out.fixed(checksum(position, changes), CHECKSUM_BYTES).toArray();
    }

    static long checksum(long position, byte[] changes) {
        CRC32 crc = new CRC32();
        crc.update(new ByteWriter()
                .u8(CHECKSUM_SEED)
                .fixed(position, POSITION_BYTES)
                .toArray());
        crc.update(changes);
        return crc.getValue();
    }

    /** Names a record on the debug port. The checksum tells it from one at that position before a wipe. */
    static long stamp(long position, byte[] changes) {
        return checksum(position, changes) << 32 ^ position;
    }
}
