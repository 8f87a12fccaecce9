package org.rouse.launch.chip;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.rouse.device.Board;
import org.rouse.device.Provisioning;
import org.rouse.device.trace.BoardCodec;
import org.rouse.wire.ByteWriter;

/** The file that holds what outlasts an emulated chip's power cuts. {@code nor.c} gives its layout. */
final class ChipMemory {
    /** The emulated machine's. The file is sparse. */
    static final int BYTES = 16 << 20;

    private static final int WORDS_TO_CUT = 0;
    private static final int SLICES_TO_CUT = 4;
    private static final int INSTALLATION = 8;

    private final ByteBuffer memory;

    /** Installs the chip. Any flash that the file has is kept. */
    ChipMemory(Path file, Provisioning device) throws IOException {
        try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
            memory = channel.map(FileChannel.MapMode.READ_WRITE, 0, BYTES).order(ByteOrder.LITTLE_ENDIAN);
        }
        byte[] provisioning = BoardCodec.write(new ByteWriter(), device).toArray();
        byte[] page = new ByteWriter()
                .fixed(provisioning.length, Short.BYTES)
                .bytes(provisioning)
                .toArray();
        if (page.length > Board.PAGE_BYTES) {
            throw new IllegalArgumentException(device.name() + " has more points than a chip's page can describe");
        }
        for (int at = 0; at < page.length; at++) {
            memory.put(INSTALLATION + at, (byte) ~page[at]);
        }
        cutInWord(0);
        cutInSlice(0);
    }

    /** The power will fail in the middle of the nth word that is written from now on, or never for 0. */
    void cutInWord(int nth) {
        memory.putInt(WORDS_TO_CUT, nth);
    }

    void cutInSlice(int nth) {
        memory.putInt(SLICES_TO_CUT, nth);
    }
}
