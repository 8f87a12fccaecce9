package org.rouse.coordinator.trends;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.rouse.shard.recording.TrendSample;

/**
 * Packs one series' samples, which are in order of time. Like things stand together, so that they deflate well: the count; the greatest common divisor of
 * the numbers; a byte for each kind and form; the steps in time; and the values, of which numbers are steps in units of that divisor.
 */
final class SeriesCodec {
    private static final List<TrendSample.Kind> KINDS = List.of(TrendSample.Kind.values());
    private static final List<TrendSample.Form> FORMS = List.of(TrendSample.Form.values());
    private static final int FORM_BITS = 4;
    private static final int MOST_VARINT_BYTES = 10;

    private SeriesCodec() {}

    @SuppressWarnings("EnumOrdinal")
    static byte[] encode(List<TrendSample> samples) {
        long unit = 0;
        int room = 2 * MOST_VARINT_BYTES;
        for (TrendSample sample : samples) {
            unit = sample.form() == TrendSample.Form.NUMBER ? divisor(Math.abs(sample.number()), unit) : unit;
            room += 1 + 3 * MOST_VARINT_BYTES + 3 * sample.text().length();
        }
        unit = Math.max(1, unit);
        byte[] bytes = new byte[room];
        CodedOutputStream out = CodedOutputStream.newInstance(bytes);
        try {
            out.writeUInt32NoTag(samples.size());
            out.writeUInt64NoTag(unit);
            for (TrendSample sample : samples) {
                out.writeRawByte(
                        (sample.kind().ordinal() << FORM_BITS) | sample.form().ordinal());
            }
            long tick = 0;
            for (TrendSample sample : samples) {
                out.writeUInt64NoTag(sample.tick() - tick);
                tick = sample.tick();
            }
            long number = 0;
            for (TrendSample sample : samples) {
                switch (sample.form()) {
                    case NUMBER -> {
                        out.writeSInt64NoTag((sample.number() - number) / unit);
                        number = sample.number();
                    }
                    case TRUTH -> out.writeUInt64NoTag(sample.number());
                    case TEXT, LONG_NUMBER -> out.writeStringNoTag(sample.text());
                    case NONE -> {}
                }
                if (sample.kind() == TrendSample.Kind.THEN) {
                    out.writeUInt64NoTag(sample.delayTicks());
                }
            }
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        return Arrays.copyOf(bytes, out.getTotalBytesWritten());
    }

    /** The bytes have passed their block's checksum. */
    static List<TrendSample> decode(String series, ByteString bytes) {
        CodedInputStream in = bytes.newCodedInput();
        try {
            int count = in.readUInt32();
            long unit = in.readUInt64();
            byte[] tags = in.readRawBytes(count);
            long[] ticks = new long[count];
            for (int at = 0; at < count; at++) {
                ticks[at] = (at == 0 ? 0 : ticks[at - 1]) + in.readUInt64();
            }
            List<TrendSample> samples = new ArrayList<>(count);
            long lastNumber = 0;
            for (int at = 0; at < count; at++) {
                TrendSample.Kind kind = KINDS.get(tags[at] >> FORM_BITS);
                TrendSample.Form form = FORMS.get(tags[at] & ((1 << FORM_BITS) - 1));
                long number = 0;
                String text = "";
                switch (form) {
                    case NUMBER -> {
                        lastNumber += in.readSInt64() * unit;
                        number = lastNumber;
                    }
                    case TRUTH -> number = in.readUInt64();
                    case TEXT, LONG_NUMBER -> text = in.readString();
                    case NONE -> {}
                }
                samples.add(new TrendSample(
                        series,
                        ticks[at],
                        kind,
                        form,
                        number,
                        text,
                        kind == TrendSample.Kind.THEN ? in.readUInt64() : 0));
            }
            return samples;
        } catch (IOException malformed) {
            throw new UncheckedIOException(malformed);
        }
    }

    private static long divisor(long one, long other) {
        return other == 0 ? one : divisor(other, one % other);
    }
}
