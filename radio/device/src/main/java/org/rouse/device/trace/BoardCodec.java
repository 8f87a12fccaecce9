package org.rouse.device.trace;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.rouse.device.DevicePoint;
import org.rouse.device.Provisioning;
import org.rouse.device.Reading;
import org.rouse.tuples.Value;
import org.rouse.wire.ByteReader;
import org.rouse.wire.ByteWriter;
import org.rouse.wire.DeviceKeys;
import org.rouse.wire.Frame;
import org.rouse.wire.ValueCodec;

/** The bytes of what firmware and its board hand each other. */
public final class BoardCodec {
    private static final int KEY_BYTES = 16;

    private BoardCodec() {}

    public static ByteWriter write(ByteWriter out, Provisioning device) {
        out.sized(device.name().getBytes(UTF_8))
                .fixed(device.hardwareId(), Long.BYTES)
                .varint(device.wakePeriodUs())
                .u8(device.onDemand() ? 1 : 0)
                .fixed(Double.doubleToLongBits(device.allowanceUa()), Long.BYTES)
                .bytes(device.keys().device().getEncoded())
                .bytes(device.keys().cell().getEncoded())
                .varint(device.points().size());
        for (DevicePoint point : device.points()) {
            out.sized(point.name().getBytes(UTF_8)).u8(code(point.role())).u8(code(point.type()));
            writeNumber(out, point.min());
            writeNumber(out, point.max());
            writeOptional(out, point.initial()).varint(point.expiresMs());
            writeNumber(out, point.deadband());
            out.u8(point.relinquishes() ? 1 : 0).u8(point.momentary() ? 1 : 0);
        }
        return out;
    }

    public static Provisioning provisioning(ByteReader in) {
        String name = new String(in.sized(), UTF_8);
        long hardwareId = in.fixed(Long.BYTES);
        long wakePeriodUs = in.varint();
        boolean onDemand = in.u8() == 1;
        double allowanceUa = Double.longBitsToDouble(in.fixed(Long.BYTES));
        DeviceKeys keys = new DeviceKeys(
                new SecretKeySpec(in.bytes(KEY_BYTES), "AES"), new SecretKeySpec(in.bytes(KEY_BYTES), "AES"));
        List<DevicePoint> points = new ArrayList<>();
        for (int left = in.natural(); left > 0; left--) {
            points.add(new DevicePoint(
                    new String(in.sized(), UTF_8),
                    choice(in, DevicePoint.Role.values()),
                    choice(in, DevicePoint.Type.values()),
                    number(in),
                    number(in),
                    optional(in),
                    in.varint(),
                    number(in),
                    in.u8() == 1,
                    in.u8() == 1));
        }
        return new Provisioning(name, hardwareId, points, wakePeriodUs, onDemand, allowanceUa, keys);
    }

    public static ByteWriter write(ByteWriter out, Frame frame) {
        return out.fixed(frame.source(), Long.BYTES)
                .fixed(frame.counter(), 6)
                .fixed(frame.tag(), Integer.BYTES)
                .sized(frame.payload());
    }

    public static Frame frame(ByteReader in) {
        return new Frame(in.fixed(Long.BYTES), in.fixed(6), (int) in.fixed(Integer.BYTES), in.sized());
    }

    public static ByteWriter write(ByteWriter out, Reading reading) {
        ValueCodec.write(out.varint(reading.point()), reading.value());
        return out.signed(reading.mark());
    }

    public static Reading reading(ByteReader in) {
        return new Reading(in.natural(), ValueCodec.read(in), (int) in.signed());
    }

    public static ByteWriter write(ByteWriter out, int point, Value value) {
        ValueCodec.write(out.varint(point), value);
        return out;
    }

    static ByteWriter writeOptional(ByteWriter out, @Nullable Value value) {
        out.u8(value == null ? 0 : 1);
        if (value != null) {
            ValueCodec.write(out, value);
        }
        return out;
    }

    static @Nullable Value optional(ByteReader in) {
        return in.u8() == 0 ? null : ValueCodec.read(in);
    }

    @SuppressWarnings("EnumOrdinal") // The format lists them in their order, and TraceTest pins it.
    static int code(Enum<?> choice) {
        return choice.ordinal();
    }

    static <T> T choice(ByteReader in, T[] choices) {
        return choices[in.upTo(choices.length - 1)];
    }

    private static void writeNumber(ByteWriter out, @Nullable BigDecimal number) {
        writeOptional(out, number == null ? null : Value.of(number));
    }

    private static @Nullable BigDecimal number(ByteReader in) {
        return optional(in) instanceof Value.Decimal decimal ? decimal.number() : null;
    }
}
