package org.rouse.shard.state;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.zip.Deflater;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A page of the {@link KeyBook} as a snapshot has it. A full page is in every snapshot for minutes, and writing them all
 * slows the log's syncs, so each is deflated, once, by the thread that encodes the snapshot.
 */
public final class KeyPage {
    private final byte[] plain;
    private byte @Nullable [] deflated;

    /** The bytes must never change. */
    KeyPage(byte[] plain) {
        this.plain = plain;
    }

    public synchronized byte[] deflated() {
        deflated = deflated != null ? deflated : deflate();
        return deflated;
    }

    public static byte[] inflate(byte[] deflated) {
        try (InputStream in = new InflaterInputStream(new ByteArrayInputStream(deflated))) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException("the key book is corrupt", e);
        }
    }

    private byte[] deflate() {
        Deflater deflater = new Deflater(Deflater.BEST_SPEED);
        deflater.setInput(plain);
        deflater.finish();
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        byte[] piece = new byte[1 << 14];
        while (!deflater.finished()) {
            out.write(piece, 0, deflater.deflate(piece));
        }
        deflater.end();
        return out.toByteArray();
    }
}
