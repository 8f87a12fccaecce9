package org.rouse.bacnet.codec;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Tags to bytes and back. */
final class TagCodec {
    private static final int CONTEXT = 0x08;
    private static final int LONG_NUMBER = 15;
    private static final int LONG_LENGTH = 5;
    private static final int OPENING = 6;
    private static final int CLOSING = 7;
    private static final int TWO_BYTE_LENGTH = 254;
    private static final int DEEPEST = 16;
    private static final int OUTERMOST = -1;

    private TagCodec() {}

    static ByteString encode(List<Tag> tags) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        tags.forEach(tag -> write(tag, out));
        return ByteString.copyFrom(out.toByteArray());
    }

    static List<Tag> decode(ByteString bytes) {
        try {
            return read(bytes.asReadOnlyByteBuffer(), OUTERMOST, 0);
        } catch (BufferUnderflowException cut) {
            throw new BadPacketException("a tag is cut short");
        }
    }

    private static void write(Tag tag, ByteArrayOutputStream out) {
        int length = tag.bytes().size();
        if (tag.form() == Tag.Form.CONSTRUCTED) {
            writeHead(tag.number(), CONTEXT | OPENING, out);
            tag.children().forEach(child -> write(child, out));
            writeHead(tag.number(), CONTEXT | CLOSING, out);
        } else if (tag.form() == Tag.Form.APPLICATION && tag.number() == Tag.BOOLEAN) {
            writeHead(tag.number(), tag.bytes().byteAt(0), out);
        } else {
            writeHead(
                    tag.number(), (tag.form() == Tag.Form.CONTEXT ? CONTEXT : 0) | Math.min(length, LONG_LENGTH), out);
            if (length >= TWO_BYTE_LENGTH) {
                out.write(TWO_BYTE_LENGTH);
                out.write(length >> Byte.SIZE);
            }
            if (length >= LONG_LENGTH) {
                out.write(length);
            }
            out.writeBytes(tag.bytes().toByteArray());
        }
    }

    private static void writeHead(int number, int rest, ByteArrayOutputStream out) {
        out.write(Math.min(number, LONG_NUMBER) << 4 | rest);
        if (number >= LONG_NUMBER) {
            out.write(number);
        }
    }

    private static List<Tag> read(ByteBuffer in, int within, int depth) {
        if (depth > DEEPEST) {
            throw new BadPacketException("tags are nested too deeply");
        }
        List<Tag> tags = new ArrayList<>();
        while (within != OUTERMOST || in.hasRemaining()) {
            int head = Byte.toUnsignedInt(in.get());
            int number = head >> 4 == LONG_NUMBER ? Byte.toUnsignedInt(in.get()) : head >> 4;
            boolean isContext = (head & CONTEXT) != 0;
            int rest = head & 7;
            if (isContext && rest == CLOSING && number == within) {
                return tags;
            } else if (isContext && rest == OPENING) {
                tags.add(Tag.constructed(number, read(in, number, depth + 1)));
            } else if (rest > LONG_LENGTH) {
                throw new BadPacketException("a tag closes what is not open");
            } else if (!isContext && number == Tag.BOOLEAN) {
                tags.add(Tag.of(rest != 0));
            } else {
                tags.add(new Tag(
                        isContext ? Tag.Form.CONTEXT : Tag.Form.APPLICATION,
                        number,
                        take(in, rest == LONG_LENGTH ? readLength(in) : rest),
                        List.of()));
            }
        }
        return tags;
    }

    private static int readLength(ByteBuffer in) {
        int first = Byte.toUnsignedInt(in.get());
        return first < TWO_BYTE_LENGTH ? first : first == TWO_BYTE_LENGTH ? in.getChar() : in.getInt();
    }

    static ByteString take(ByteBuffer in, int length) {
        if (length < 0 || length > in.remaining()) {
            throw new BadPacketException("a length runs past the end");
        }
        return ByteString.copyFrom(in, length);
    }
}
