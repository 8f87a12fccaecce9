package org.rouse.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Relation;
import org.rouse.tuples.Value;

/** The bytes of values and conditions, on the radio and in flash. */
public final class ValueCodec {
    private static final int FALSE = 0xF0;
    private static final int TRUE = 0xF1;
    private static final int INTEGER = 0xF2;
    private static final int DECIMAL = 0xF3;
    private static final int BIG = 0xF4;
    private static final int TEXT = 0xF5;
    private static final int MAX_SCALE = 4096;

    private static final List<Relation> RELATIONS = List.of(
            Relation.EQUAL, Relation.NOT_EQUAL, Relation.LESS, Relation.AT_MOST, Relation.GREATER, Relation.AT_LEAST);
    private static final int ANY = 6;
    private static final int WITHIN = 7;

    private ValueCodec() {}

    public static int sizeOf(Value value) {
        // A full device asks this of hundreds of tuples in a turn, and most are short numbers.
        if (value instanceof Value.Decimal decimal && decimal.number().scale() == 0) {
            BigInteger digits = decimal.number().unscaledValue();
            if (digits.bitLength() < Long.SIZE) {
                return isItsOwnHead(digits.longValue()) ? 1 : 1 + ByteWriter.signedBytes(digits.longValue());
            }
        }
        ByteWriter out = new ByteWriter();
        write(out, value);
        return out.size();
    }

    /** False for a number with so many places after its point that no reader accepts it. */
    public static boolean isReadable(Value value) {
        return !(value instanceof Value.Decimal decimal) || decimal.number().scale() <= MAX_SCALE;
    }

    public static void write(ByteWriter out, Value value) {
        if (value instanceof Value.Decimal decimal) {
            writeNumber(out, decimal.number());
        } else if (value instanceof Value.Bool bool) {
            out.u8(bool.truth() ? TRUE : FALSE);
        } else {
            out.u8(TEXT).sized(((Value.Text) value).text().getBytes(UTF_8));
        }
    }

    public static Value read(ByteReader in) {
        int head = in.u8();
        return switch (head) {
            case FALSE, TRUE -> Value.of(head == TRUE);
            case INTEGER -> Value.of(in.signed());
            case DECIMAL -> Value.of(BigDecimal.valueOf(in.signed(), in.upTo(MAX_SCALE)));
            case BIG -> {
                byte[] digits = in.sized();
                in.require(digits.length > 0, "a number has no digits");
                yield Value.of(new BigDecimal(new BigInteger(digits), in.upTo(MAX_SCALE)));
            }
            case TEXT -> Value.of(new String(in.sized(), UTF_8));
            default -> {
                in.require(head < FALSE, "a value's kind is unknown");
                yield Value.of(head);
            }
        };
    }

    static void write(ByteWriter out, Condition condition) {
        if (condition instanceof Condition.Compare compare) {
            write(out.u8(RELATIONS.indexOf(compare.relation())), compare.operand());
        } else if (condition instanceof Condition.Within within) {
            write(out.u8(WITHIN), Value.of(within.low()));
            write(out, Value.of(within.high()));
        } else {
            out.u8(ANY);
        }
    }

    static Condition readCondition(ByteReader in, int kind) {
        return switch (kind) {
            case ANY -> Condition.ANY;
            case WITHIN -> new Condition.Within(readNumber(in), readNumber(in));
            default -> new Condition.Compare(in.choice(RELATIONS, kind), read(in));
        };
    }

    private static void writeNumber(ByteWriter out, BigDecimal number) {
        BigInteger digits = number.unscaledValue();
        if (digits.bitLength() >= Long.SIZE) {
            out.u8(BIG).sized(digits.toByteArray()).varint(number.scale());
        } else if (number.scale() > 0) {
            out.u8(DECIMAL).signed(digits.longValue()).varint(number.scale());
        } else if (isItsOwnHead(digits.longValue())) {
            out.u8(digits.intValue());
        } else {
            out.u8(INTEGER).signed(digits.longValue());
        }
    }

    private static boolean isItsOwnHead(long whole) {
        return whole >= 0 && whole < FALSE;
    }

    static BigDecimal readNumber(ByteReader in) {
        if (read(in) instanceof Value.Decimal decimal) {
            return decimal.number();
        }
        throw in.malformed("a range's end is not a number");
    }
}
