package org.rouse.hardware;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.rouse.device.Board.FLASH_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The flash of a cell's devices in one memory-mapped file. A finished write is in the operating system's hands,
 * so it survives {@code kill -9}.
 *
 * <p>The file holds a magic number (8 bytes), the format's version (4), the number of devices (4) and their hardware
 * ids (8 each), and from 64 KiB on their flash in that order. A device keeps its place when others are added.
 */
public final class FlashFile {
    private static final long MAGIC = 0x526f757365466c61L;
    private static final int VERSION = 1;
    private static final int VERSION_AT = 8;
    private static final int COUNT_AT = 12;
    private static final int IDS_AT = 16;
    private static final int HEADER_BYTES = 64 * 1024;
    private static final int MAX_DEVICES = (HEADER_BYTES - IDS_AT) / Long.BYTES;

    private final MappedByteBuffer header;
    private final MappedByteBuffer contents;
    private final Map<Long, Integer> places;
    private final int placesFound;
    private @Nullable Runnable beforeSyncedWrite;

    private FlashFile(MappedByteBuffer header, MappedByteBuffer contents, Map<Long, Integer> places, int placesFound) {
        this.header = header;
        this.placesFound = placesFound;
        this.contents = contents;
        this.places = places;
    }

    /** Makes the file if there is none, and blank flash for the devices that it lacks. */
    public static FlashFile open(Path path, List<Long> hardwareIds) throws IOException {
        try (FileChannel file = FileChannel.open(path, CREATE, READ, WRITE)) {
            if (file.size() == 0) {
                file.write(ByteBuffer.allocate(IDS_AT).putLong(0, MAGIC).putInt(VERSION_AT, VERSION));
            }
            checkHeader(path, file);
            MappedByteBuffer header = file.map(FileChannel.MapMode.READ_WRITE, 0, HEADER_BYTES);
            Map<Long, Integer> places = new HashMap<>();
            int found = header.getInt(COUNT_AT);
            int count = found;
            for (int place = 0; place < count; place++) {
                places.put(header.getLong(IDS_AT + place * Long.BYTES), place);
            }
            for (long id : hardwareIds) {
                if (places.putIfAbsent(id, count) == null) {
                    if (count == MAX_DEVICES) {
                        throw new IOException(path + " can hold at most " + MAX_DEVICES + " devices; split the cell");
                    }
                    header.putLong(IDS_AT + count * Long.BYTES, id);
                    header.putInt(COUNT_AT, ++count);
                }
            }
            MappedByteBuffer contents =
                    file.map(FileChannel.MapMode.READ_WRITE, HEADER_BYTES, (long) count * FLASH_BYTES);
            // A crash here leaves zeros, which firmware erases before it writes.
            byte[] blank = NorFlash.blank(FLASH_BYTES);
            for (int place = found; place < count; place++) {
                contents.put(place * FLASH_BYTES, blank);
            }
            return new FlashFile(header, contents, places, found);
        }
    }

    private static void checkHeader(Path path, FileChannel file) throws IOException {
        ByteBuffer start = ByteBuffer.allocate(IDS_AT);
        file.read(start, 0);
        int count = start.getInt(COUNT_AT);
        if (start.hasRemaining() || start.getLong(0) != MAGIC || count < 0 || count > MAX_DEVICES) {
            throw new IOException(path + " is not a flash file; move it away to start with blank devices");
        }
        if (start.getInt(VERSION_AT) != VERSION) {
            throw new IOException(path + " has format " + start.getInt(VERSION_AT) + ", and this release reads only "
                    + VERSION + "; use the release that wrote it, or move it away to start with blank devices");
        }
    }

    /** Makes the flash that is handed out from now on survive a power cut of the machine too. */
    public void syncWrites(Runnable beforeEach) {
        header.force();
        contents.force();
        beforeSyncedWrite = beforeEach;
    }

    public Flash of(long hardwareId) {
        Integer place = places.get(hardwareId);
        if (place == null) {
            throw new IllegalArgumentException("the file was not opened for the device " + hardwareId);
        }
        return new Mapped(contents.slice(place * FLASH_BYTES, FLASH_BYTES), place >= placesFound, beforeSyncedWrite);
    }

    private record Mapped(
            MappedByteBuffer bytes, boolean isNew, @Nullable Runnable beforeSyncedWrite) implements Flash {
        @Override
        public byte[] read(int offset, int length) {
            byte[] copy = new byte[length];
            bytes.get(offset, copy);
            return copy;
        }

        @Override
        public void write(int offset, byte[] newBytes) {
            if (beforeSyncedWrite == null) {
                bytes.put(offset, newBytes);
            } else {
                beforeSyncedWrite.run();
                bytes.put(offset, newBytes);
                bytes.force(offset, newBytes.length);
            }
        }

        @Override
        public void wipe() {
            write(0, NorFlash.blank(FLASH_BYTES));
        }
    }
}
