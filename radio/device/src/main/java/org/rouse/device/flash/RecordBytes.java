package org.rouse.device.flash;

import java.util.Arrays;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a journal record, which are the same in every release.
 *
 * <pre>
 * record:  length (varint, not zero)  changes  checksum (4)
 * </pre>
 *
 * A record's position counts the bytes of all records before it. The checksum covers it, so what an earlier lap left behind is
 * never taken for the next record.
 */
final class RecordBytes {
    static final int CHECKSUM_BYTES = 4;
    static final int POSITION_BYTES = 6;
    static final int MOST_LENGTH_BYTES = 3;

    /** Changing it would make all flash that has been written read as blank. */
    private static final int CHECKSUM_SEED = 1;

    private RecordBytes() {}

    /** The length of the record of so many bytes of changes. */
    static int size(int changesBytes) {
        return (changesBytes < 1 << 7 ? 1 : changesBytes < 1 << 14 ? 2 : 3) + changesBytes + CHECKSUM_BYTES;
    }

    static byte[] of(long position, byte[] changes) {
        byte[] record = new byte[size(changes.length)];
        int end = record.length - CHECKSUM_BYTES;
        int start = end - changes.length;
        for (int at = 0; at < start; at++) {
            record[at] = (byte) (((changes.length >> (7 * at)) & 0x7F) | (at + 1 < start ? 0x80 : 0));
        }
        System.arraycopy(changes, 0, record, start, changes.length);
        long checksum = checksum(position, changes, 0, changes.length);
        for (int at = 0; at < CHECKSUM_BYTES; at++) {
            record[end + at] = (byte) (checksum >> (8 * (CHECKSUM_BYTES - 1 - at)));
        }
        return record;
    }

    /** How many bytes of changes a record that starts here says that it has, or zero if none can start so. */
    static int claimedLength(byte[] bytes, int from) {
        int length = 0;
        for (int at = 0; at < MOST_LENGTH_BYTES && from + at < bytes.length; at++) {
            length |= (bytes[from + at] & 0x7F) << (7 * at);
            if (bytes[from + at] >= 0) {
                return size(length) == at + 1 + length + CHECKSUM_BYTES ? length : 0;
            }
        }
        return 0;
    }

    /** The changes of the whole record of this position that starts here, if there is one. */
    static byte @Nullable [] changes(long position, byte[] bytes, int from) {
        int length = claimedLength(bytes, from);
        int end = from + size(length) - CHECKSUM_BYTES;
        return length > 0
                        && end + CHECKSUM_BYTES <= bytes.length
                        && checksumAt(bytes, end) == checksum(position, bytes, end - length, length)
                ? Arrays.copyOfRange(bytes, end - length, end)
                : null;
    }

    static long checksum(long position, byte[] bytes, int from, int length) {
        CRC32 crc = new CRC32();
        crc.update(CHECKSUM_SEED);
        for (int at = POSITION_BYTES - 1; at >= 0; at--) {
            crc.update((int) (position >> (8 * at)) & 0xFF);
        }
        crc.update(bytes, from, length);
        return crc.getValue();
    }

    /** Names a record on the debug port. The checksum tells it from one at that position before a wipe. */
    static long stamp(long position, byte[] record) {
        return (checksumAt(record, record.length - CHECKSUM_BYTES) << 32) ^ position;
    }

    private static long checksumAt(byte[] bytes, int from) {
        long checksum = 0;
        for (int at = 0; at < CHECKSUM_BYTES; at++) {
            checksum = (checksum << 8) | (bytes[from + at] & 0xFF);
        }
        return checksum;
    }
}
