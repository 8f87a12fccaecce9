package org.rouse.shard.recording;

import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.ValueData;
import org.rouse.tuples.Value;

/**
 * One item of a series. Its value is unpacked, since tens of thousands a second wait in memory.
 *
 * @param series as {@link Role#series} gives it
 * @param tick its time since 1970
 * @param number a {@link Form#NUMBER} in billionths, or a {@link Form#TRUTH} as 0 or 1
 * @param delayTicks of {@link Kind#THEN}
 */
public record TrendSample(String series, long tick, Kind kind, Form form, long number, String text, long delayTicks) {
    public static final long TICK_US = 100_000;
    /** Each series that has a value is repeated in the first hour of each day by UTC, so that no reader has to look further back. */
    public static final long DAY_US = 86_400_000_000L;

    private static final int SCALE = 9;
    private static final long ONE = 1_000_000_000;

    /** The order of the constants is stored. */
    public enum Kind {
        /** The value from now on. It cancels every {@link #THEN}. */
        VALUE,
        /** The same, for a reader that knows of no value. A reading that is logged later may be dated earlier, and must stand. With no value, it makes the reader forget. */
        REMINDER,
        /** The value after a delay, since no fact marks the end of a brief hold. Of a sight: it stands until then. */
        THEN,
        /** A value that says nothing of the time after it. */
        INSTANT
    }

    /** The order of the constants is stored. */
    public enum Form {
        NONE,
        TRUTH,
        NUMBER,
        TEXT,
        LONG_NUMBER
    }

    /** What a series tells of its device. The order of the constants is stored. */
    public enum Role {
        SENSOR,
        OUTPUT,
        EVENT,
        HEALTH,
        /** A {@link DeviceVisibility}, by its name. */
        SIGHT;

        /** No device's name has a space, so its series sort together. */
        public String series(String device, String point) {
            return device + " " + point + " " + (char) ('0' + List.of(values()).indexOf(this));
        }

        public static Role of(String series) {
            return values()[series.charAt(series.length() - 1) - '0'];
        }

        public static String point(String series) {
            return series.substring(series.indexOf(' ') + 1, series.length() - 2);
        }

        /** Null for a slot, which has no one value. */
        public static @Nullable Role of(PointSpec point) {
            return switch (point.getRole()) {
                case SENSOR -> SENSOR;
                case ACTUATOR -> OUTPUT;
                case EVENT -> EVENT;
                default -> null;
            };
        }
    }

    public static TrendSample of(String series, long tick, Kind kind, @Nullable ValueData value, long delayTicks) {
        if (value == null) {
            return new TrendSample(series, tick, kind, Form.NONE, 0, "", delayTicks);
        }
        if (value.hasTruth()) {
            return new TrendSample(series, tick, kind, Form.TRUTH, value.getTruth() ? 1 : 0, "", delayTicks);
        }
        if (value.hasInteger() && value.getInteger() > -ONE && value.getInteger() < ONE) {
            return new TrendSample(series, tick, kind, Form.NUMBER, value.getInteger() * ONE, "", delayTicks);
        }
        if (!value.hasInteger() && !value.hasDecimal()) {
            return new TrendSample(series, tick, kind, Form.TEXT, 0, value.getText(), delayTicks);
        }
        BigDecimal number =
                value.hasInteger() ? BigDecimal.valueOf(value.getInteger()) : new BigDecimal(value.getDecimal());
        return number.scale() <= SCALE && number.precision() - number.scale() <= SCALE
                ? new TrendSample(
                        series,
                        tick,
                        kind,
                        Form.NUMBER,
                        number.movePointRight(SCALE).longValue(),
                        "",
                        delayTicks)
                : new TrendSample(series, tick, kind, Form.LONG_NUMBER, 0, number.toString(), delayTicks);
    }

    public @Nullable Value value() {
        return switch (form) {
            case NONE -> null;
            case TRUTH -> Value.of(number != 0);
            case NUMBER -> number % ONE == 0 ? Value.of(number / ONE) : Value.of(BigDecimal.valueOf(number, SCALE));
            case TEXT -> Value.of(text);
            case LONG_NUMBER -> Value.of(new BigDecimal(text));
        };
    }
}
