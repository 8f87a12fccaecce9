package org.rouse.modbus;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.RegisterSpec;
import org.rouse.messages.proto.RegisterSpec.Format;
import org.rouse.messages.proto.RegisterSpec.Table;
import org.rouse.messages.proto.ValueData;
import org.rouse.proxy.ReadbackCheck;
import org.rouse.tuples.Value;

/** Where one point is in the equipment, and how its value is written there. */
record Register(
        RegisterSpec spec,
        boolean isBoolean,
        @Nullable BigDecimal min,
        @Nullable BigDecimal max) {
    private static final int WORD_BITS = 16;
    private static final int WORD_MASK = 0xFFFF;
    /** Equipment converts a float to its own units and back, and each step may round. A float64 has often been through a float32. */
    private static final int FLOAT32_PLACES_LOST = 4;

    int address() {
        return spec.getAddress();
    }

    int width() {
        return switch (spec.getFormat()) {
            case UINT32, INT32, FLOAT32 -> 2;
            case UINT64, INT64, FLOAT64 -> 4;
            default -> 1;
        };
    }

    boolean isFloat() {
        return spec.getFormat() == Format.FLOAT32 || spec.getFormat() == Format.FLOAT64;
    }

    Optional<ReadbackCheck.Count> count(Value reading) {
        return !isFloat() && reading instanceof Value.Decimal count
                ? Optional.of(new ReadbackCheck.Count(raw(count.number()).doubleValue(), countsToWrap()))
                : Optional.empty();
    }

    private double countsToWrap() {
        int bits =
                switch (spec.getFormat()) {
                    case INT16, INT32, INT64 -> WORD_BITS * width() - 1;
                    default -> WORD_BITS * width();
                };
        return Math.scalb(1.0, bits);
    }

    /** The register that shows this point's value: its feedback, or itself. Null if it is write-only. */
    @Nullable
    Register readBack() {
        if (!spec.hasFeedback()) {
            return spec.getWriteOnly() ? null : this;
        }
        RegisterSpec.Feedback feedback = spec.getFeedback();
        RegisterSpec.Builder there = spec.toBuilder()
                .clearFeedback()
                .setTable(feedback.getTable())
                .setAddress(feedback.getAddress())
                .setBit(feedback.getBit());
        if (isBoolean) {
            there.setFormat(feedback.hasBit() || holdsBits(feedback.getTable()) ? Format.BIT : Format.UINT16);
        }
        return new Register(there.build(), isBoolean, min, max);
    }

    /** Null for a float that is not a number, or is infinite. */
    @Nullable
    Value decode(List<Integer> words) {
        long bits = 0;
        for (int index = 0; index < width(); index++) {
            bits |= (long) inByteOrder(words.get(index)) << shiftOf(index);
        }
        if (isBoolean) {
            return Value.of((spec.getFormat() == Format.BIT ? bits >> spec.getBit() & 1 : bits) != 0);
        }
        float single = Float.intBitsToFloat((int) bits);
        double wide = Double.longBitsToDouble(bits);
        BigDecimal raw =
                switch (spec.getFormat()) {
                    case INT16 -> BigDecimal.valueOf((short) bits);
                    case INT32 -> new BigDecimal((int) bits);
                    case INT64 -> BigDecimal.valueOf(bits);
                    case FLOAT32 -> Float.isFinite(single) ? new BigDecimal(Float.toString(single)) : null;
                    case FLOAT64 -> Double.isFinite(wide) ? BigDecimal.valueOf(wide) : null;
                    default -> new BigDecimal(new BigInteger(Long.toUnsignedString(bits)));
                };
        return raw == null ? null : Value.of(raw.multiply(scale()).add(offset()));
    }

    /** The nearest value in the point's range. */
    Value clamp(Value value) {
        return ReadbackCheck.within(value, min, max);
    }

    /** The nearest that the register can hold within the point's range. The site has checked that the range fits. */
    List<Integer> encode(Value value) {
        return Stream.of(0, -1, 1)
                .map(steps -> encode(value, steps))
                .filter(words -> {
                    Value held = decode(words);
                    return held != null && held.equals(clamp(held));
                })
                .findFirst()
                .orElseGet(() -> encode(value, 0));
    }

    /** Whether these words of {@link #readBack} are what writing the value leaves, or left under a wider range, but for rounding. */
    boolean shows(List<Integer> words, Value value) {
        Register source = readBack();
        Value shown = source == null ? null : source.decode(words);
        return shown != null && shows(shown, value);
    }

    /** The same for a value that has been read. */
    boolean shows(Value shown, Value value) {
        return shown.equals(value)
                || Stream.of(encode(value), encode(value, 0))
                        .map(this::decode)
                        .anyMatch(written -> shown.equals(written)
                                || (written instanceof Value.Decimal number
                                        && shown.isWithin(lastPlaces(number).add(tolerance()), number)));
    }

    /**
     * The order in which function 6 replaces these words: from the first or from the last, whichever keeps the mixes on the way nearer to the
     * point's range, and then nearer to the two values.
     */
    List<Integer> writingOrder(List<Integer> before, List<Integer> written) {
        if (!(decode(before) instanceof Value.Decimal from) || !(decode(written) instanceof Value.Decimal to)) {
            return orders().get(0);
        }
        BigDecimal lower = from.number().min(to.number());
        BigDecimal upper = from.number().max(to.number());
        return Collections.min(
                orders(),
                Comparator.comparingDouble((List<Integer> order) -> excess(mixes(before, written, order), min, max))
                        .thenComparingDouble(order -> excess(mixes(before, written, order), lower, upper)));
    }

    /** Whether function 6 can replace these words with no mix on the way that is outside the point's range, and beyond both values. */
    boolean staysInRange(List<Integer> before, List<Integer> written) {
        if (!(decode(before) instanceof Value.Decimal from)) {
            return false;
        }
        BigDecimal lower = min == null ? null : min.min(from.number());
        BigDecimal upper = max == null ? null : max.max(from.number());
        return excess(mixes(before, written, writingOrder(before, written)), lower, upper) == 0;
    }

    /** Whether the reading has some words of the value and the others of {@code before}, as function 6 leaves them when it breaks off. */
    boolean isHalfWritten(Value shown, Value before, Value value) {
        if (width() == 1 || spec.getFunction() == RegisterSpec.Function.MULTIPLE) {
            return false;
        }
        List<Integer> written = encode(value);
        return !shown.equals(decode(written))
                && orders().stream()
                        .flatMap(order -> mixes(encode(before, 0), written, order).stream())
                        .anyMatch(mix ->
                                decode(mix) instanceof Value.Decimal half && shown.isWithin(lastPlaces(half), half));
    }

    private List<List<Integer>> orders() {
        List<Integer> forward = IntStream.range(0, width()).boxed().toList();
        return List.of(
                forward, forward.stream().sorted(Comparator.reverseOrder()).toList());
    }

    /** What the register has after each word but the last. */
    private static List<List<Integer>> mixes(List<Integer> before, List<Integer> written, List<Integer> order) {
        List<List<Integer>> mixes = new ArrayList<>();
        List<Integer> words = new ArrayList<>(before);
        for (int index : order.subList(0, order.size() - 1)) {
            words.set(index, written.get(index));
            mixes.add(List.copyOf(words));
        }
        return mixes;
    }

    /** How far the worst of the mixes lies outside the bounds. */
    private double excess(List<List<Integer>> mixes, @Nullable BigDecimal lower, @Nullable BigDecimal upper) {
        return mixes.stream()
                .mapToDouble(mix -> decode(mix) instanceof Value.Decimal value
                                && ReadbackCheck.within(value, lower, upper) instanceof Value.Decimal nearest
                        ? value.number().subtract(nearest.number()).abs().doubleValue()
                        : Double.POSITIVE_INFINITY)
                .max()
                .orElse(0);
    }

    /** By how much two readings of a float may differ and be the same number. */
    private BigDecimal lastPlaces(Value.Decimal number) {
        return isFloat()
                ? BigDecimal.valueOf((double) FLOAT32_PLACES_LOST
                                * Math.ulp(raw(number.number()).floatValue()))
                        .multiply(scale())
                : BigDecimal.ZERO;
    }

    private BigDecimal tolerance() {
        return spec.hasTolerance() ? number(spec.getTolerance()) : BigDecimal.ZERO;
    }

    /** So many steps from the nearest. */
    private List<Integer> encode(Value value, int steps) {
        long bits = value instanceof Value.Decimal decimal
                ? steps + nearestBits(raw(decimal.number()))
                : value.equals(Value.of(true)) ? 1 : 0;
        return IntStream.range(0, width())
                .mapToObj(index -> inByteOrder((int) (bits >>> shiftOf(index)) & WORD_MASK))
                .toList();
    }

    private long nearestBits(BigDecimal raw) {
        return switch (spec.getFormat()) {
            case FLOAT32 -> Float.floatToIntBits(raw.floatValue());
            case FLOAT64 -> Double.doubleToLongBits(raw.doubleValue());
            default -> raw.setScale(0, RoundingMode.HALF_UP).longValue();
        };
    }

    private int shiftOf(int wordIndex) {
        return WORD_BITS * (spec.getLowWordFirst() ? wordIndex : width() - 1 - wordIndex);
    }

    private int inByteOrder(int word) {
        return spec.getLowByteFirst() && !holdsBits(spec.getTable())
                ? Short.toUnsignedInt(Short.reverseBytes((short) word))
                : word;
    }

    private BigDecimal raw(BigDecimal number) {
        return number.subtract(offset()).divide(scale(), MathContext.DECIMAL128);
    }

    private BigDecimal scale() {
        return number(spec.getScale());
    }

    private BigDecimal offset() {
        return spec.hasOffset() ? number(spec.getOffset()) : BigDecimal.ZERO;
    }

    private static boolean holdsBits(Table table) {
        return table == Table.COIL || table == Table.DISCRETE;
    }

    private static BigDecimal number(ValueData data) {
        return ((Value.Decimal) Protos.value(data)).number();
    }
}
