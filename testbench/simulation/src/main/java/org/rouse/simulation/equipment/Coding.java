package org.rouse.simulation.equipment;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** How a drive lays a number out in registers. It shares nothing with the gateway's codec, so that each checks the other. */
public record Coding(Type type, double scale, double offset, boolean lowWordFirst, boolean lowByteFirst) {
    public static final Coding PLAIN = new Coding(Type.UINT16, 1, 0, false, false);

    /** The site's {@code data_type}, and how many registers it takes. */
    public enum Type {
        UINT16(1),
        INT16(1),
        UINT32(2),
        INT32(2),
        FLOAT32(2),
        UINT64(4),
        INT64(4),
        FLOAT64(4);

        public final int width;

        Type(int width) {
            this.width = width;
        }

        public boolean isFloat() {
            return this == FLOAT32 || this == FLOAT64;
        }
    }

    List<Integer> words(double value) {
        double raw = (value - offset) / scale;
        ByteBuffer bytes = ByteBuffer.allocate(2 * type.width);
        switch (type) {
            case UINT16, INT16 -> bytes.putShort((short) Math.round(raw));
            case UINT32, INT32 -> bytes.putInt((int) Math.round(raw));
            case UINT64, INT64 -> bytes.putLong(Math.round(raw));
            case FLOAT32 -> bytes.putFloat((float) raw);
            case FLOAT64 -> bytes.putDouble(raw);
        }
        List<Integer> words = new ArrayList<>();
        for (bytes.rewind(); bytes.hasRemaining(); ) {
            words.add((int) bytes.getChar());
        }
        return reordered(words);
    }

    double value(List<Integer> words) {
        ByteBuffer bytes = ByteBuffer.allocate(2 * type.width);
        reordered(words).forEach(word -> bytes.putChar((char) (int) word));
        double raw =
                switch (type) {
                    case UINT16 -> bytes.getChar(0);
                    case INT16 -> bytes.getShort(0);
                    case UINT32 -> (double) Integer.toUnsignedLong(bytes.getInt(0));
                    case INT32 -> bytes.getInt(0);
                    case UINT64, INT64 -> (double) bytes.getLong(0);
                    case FLOAT32 -> bytes.getFloat(0);
                    case FLOAT64 -> bytes.getDouble(0);
                };
        return raw * scale + offset;
    }

    private List<Integer> reordered(List<Integer> words) {
        List<Integer> reordered = new ArrayList<>(words);
        if (lowWordFirst) {
            Collections.reverse(reordered);
        }
        reordered.replaceAll(word -> lowByteFirst ? (int) Character.reverseBytes((char) (int) word) : word);
        return reordered;
    }
}
