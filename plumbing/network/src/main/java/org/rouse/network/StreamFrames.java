package org.rouse.network;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;
import java.util.function.BiConsumer;

/**
 * Messages on a stream: a version byte, the lengths of the mailbox's name (2 bytes) and of the message (4), and then
 * both. A frame for no mailbox is a sign of life.
 */
final class StreamFrames {
    static final int LONGEST_MAILBOX_CHARS = 1_024;

    private static final int VERSION = 1;
    private static final int HEADER_BYTES = 7;

    private StreamFrames() {}

    static int sizeBytes(byte[] mailbox, byte[] message) {
        return HEADER_BYTES + mailbox.length + message.length;
    }

    static void write(ByteBuffer out, byte[] mailbox, byte[] message) {
        out.put((byte) VERSION).putShort((short) mailbox.length).putInt(message.length);
        out.put(mailbox).put(message);
    }

    static ByteBuf signOfLife() {
        return Unpooled.buffer(HEADER_BYTES).writeByte(VERSION).writeZero(HEADER_BYTES - 1);
    }

    /** Reads every whole frame. One that is too long is refused by its header, before any of it is kept. */
    static void read(ByteBuf in, int largestBytes, BiConsumer<String, byte[]> reader) {
        while (in.readableBytes() >= HEADER_BYTES) {
            int version = in.getUnsignedByte(in.readerIndex());
            int mailboxBytes = in.getUnsignedShort(in.readerIndex() + 1);
            long messageBytes = in.getUnsignedInt(in.readerIndex() + 3);
            if (version != VERSION) {
                throw new CorruptedFrameException("it speaks version " + version + ", and this node " + VERSION);
            }
            if (messageBytes > largestBytes) {
                throw new CorruptedFrameException("it sent " + messageBytes + " bytes; the limit is " + largestBytes);
            }
            if (in.readableBytes() < HEADER_BYTES + mailboxBytes + messageBytes) {
                return;
            }
            String mailbox = in.skipBytes(HEADER_BYTES)
                    .readCharSequence(mailboxBytes, UTF_8)
                    .toString();
            byte[] message = new byte[(int) messageBytes];
            in.readBytes(message);
            if (!mailbox.isEmpty()) {
                reader.accept(mailbox, message);
            }
        }
    }
}
