package org.rouse.messages;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.ConditionData;
import org.rouse.messages.proto.EntryData;
import org.rouse.messages.proto.TupleData;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.ValueData;
import org.rouse.rules.Priority;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Relation;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** Turns tuples and patterns into their message forms and back. */
public final class Protos {
    private static final int DIGITS_IN_A_LONG = 18;

    private static final int LARGEST_RECENT_BYTES = 32;
    /** Threads share it with no lock, since what it holds never changes. */
    private static final @Nullable Encoded[] RECENT = new Encoded[1_024];

    private record Encoded(Value value, ValueData data) {}

    private Protos() {}

    public static ValueData data(Value value) {
        int slot = value.hashCode() & (RECENT.length - 1);
        Encoded recent = RECENT[slot];
        if (recent != null && recent.value.equals(value)) {
            return recent.data;
        }
        ValueData data = encode(value);
        if (data.getSerializedSize() <= LARGEST_RECENT_BYTES) {
            RECENT[slot] = new Encoded(value, data);
        }
        return data;
    }

    private static ValueData encode(Value value) {
        ValueData.Builder data = ValueData.newBuilder();
        if (value instanceof Value.Text text) {
            data.setText(text.text());
        } else if (value instanceof Value.Bool bool) {
            data.setTruth(bool.truth());
        } else {
            BigDecimal number = ((Value.Decimal) value).number();
            if (number.scale() == 0 && number.precision() <= DIGITS_IN_A_LONG) {
                data.setInteger(number.longValue());
            } else {
                data.setDecimal(number.toPlainString());
            }
        }
        return data.build();
    }

    public static TupleData data(Tuple tuple) {
        TupleData.Builder data = TupleData.newBuilder();
        for (int position = 0; position < tuple.size(); position++) {
            data.addFields(data(tuple.get(position)));
        }
        return data.build();
    }

    public static EntryData data(Entry entry) {
        return EntryData.newBuilder()
                .setId(entry.id())
                .setTuple(data(entry.tuple()))
                .build();
    }

    public static ConditionData data(Condition condition) {
        ConditionData.Builder data = ConditionData.newBuilder();
        if (condition instanceof Condition.Compare compare) {
            data.setKind(ConditionData.Kind.valueOf(compare.relation().name())).setOperand(data(compare.operand()));
        } else if (condition instanceof Condition.Within within) {
            data.setKind(ConditionData.Kind.WITHIN)
                    .setOperand(data(Value.of(within.low())))
                    .setHigh(data(Value.of(within.high())));
        }
        return data.build();
    }

    public static List<ConditionData> data(Pattern pattern) {
        List<ConditionData> data = new ArrayList<>(pattern.conditions().size());
        for (Condition condition : pattern.conditions()) {
            data.add(data(condition));
        }
        return data;
    }

    public static Value value(ValueData data) {
        return switch (data.getKindCase()) {
            case TEXT -> Value.of(data.getText());
            case INTEGER -> Value.of(data.getInteger());
            case DECIMAL -> Value.of(new BigDecimal(data.getDecimal()));
            case TRUTH -> Value.of(data.getTruth());
            case KIND_NOT_SET -> throw new IllegalArgumentException("a value is missing");
        };
    }

    public static Tuple tuple(TupleData data) {
        Value[] fields = new Value[data.getFieldsCount()];
        for (int position = 0; position < fields.length; position++) {
            fields[position] = value(data.getFields(position));
        }
        return Tuple.of(fields);
    }

    public static Entry entry(EntryData data) {
        return new Entry(data.getId(), tuple(data.getTuple()));
    }

    public static Condition condition(ConditionData data) {
        return switch (data.getKind()) {
            case ANY -> Condition.ANY;
            case WITHIN -> new Condition.Within(number(data.getOperand()), number(data.getHigh()));
            default -> new Condition.Compare(Relation.valueOf(data.getKind().name()), value(data.getOperand()));
        };
    }

    public static Pattern pattern(List<ConditionData> data) {
        Condition[] conditions = new Condition[data.size()];
        Arrays.setAll(conditions, position -> condition(data.get(position)));
        return new Pattern(List.of(conditions));
    }

    public static Urgency urgency(Priority priority) {
        return Urgency.valueOf(priority.name());
    }

    /** A transaction's id as users see it. */
    public static String text(TxnId txn) {
        return txn.getHome() + "." + txn.getTerm() + "." + txn.getCounter();
    }

    /** An outcome, a reason, a verb or the like as users see it. */
    public static String word(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    private static BigDecimal number(ValueData data) {
        return ((Value.Decimal) value(data)).number();
    }
}
