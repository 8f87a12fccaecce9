package org.rouse.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.vertx.core.buffer.Buffer;
import java.io.OutputStream;
import java.util.ArrayDeque;

/** Bytes for a client, kept in slices so that a large body is never copied whole. */
final class Body extends OutputStream {
    private static final int SLICE_BYTES = 64 << 10;
    private static final int FIRST_BYTES = 512;

    final ArrayDeque<Buffer> slices = new ArrayDeque<>(1);
    private long length;

    static Body of(byte[] bytes) {
        Body body = new Body();
        body.write(bytes, 0, bytes.length);
        return body;
    }

    Body add(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        write(bytes, 0, bytes.length);
        return this;
    }

    long length() {
        return length;
    }

    @Override
    public void write(int oneByte) {
        write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int count) {
        length += count;
        for (int done = 0; done < count; ) {
            if (slices.isEmpty() || slices.getLast().length() == SLICE_BYTES) {
                slices.add(Buffer.buffer(slices.isEmpty() ? FIRST_BYTES : SLICE_BYTES));
            }
            int some = Math.min(count - done, SLICE_BYTES - slices.getLast().length());
            slices.getLast().appendBytes(bytes, offset + done, some);
            done += some;
        }
    }
}
