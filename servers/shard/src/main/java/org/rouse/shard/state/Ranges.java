package org.rouse.shard.state;

import org.rouse.messages.Protos;
import org.rouse.messages.proto.PointSpec;
import org.rouse.rules.Limits;
import org.rouse.tuples.Relation;
import org.rouse.tuples.Value;

/** The values that a point takes. */
public final class Ranges {
    private Ranges() {}

    public static boolean takes(PointSpec point, Value value) {
        return switch (point.getType()) {
            case BOOLEAN -> value instanceof Value.Bool;
            case STRING -> value instanceof Value.Text text && Limits.fitsIn(text.text(), Limits.DEVICE_STRING_BYTES);
            default -> value instanceof Value.Decimal && nearest(point, value).equals(value);
        };
    }

    /** The value itself, unless it is a number outside the range. */
    static Value nearest(PointSpec point, Value value) {
        if (value instanceof Value.Decimal) {
            if (point.hasMin() && !Relation.AT_LEAST.holds(value, Protos.value(point.getMin()))) {
                return Protos.value(point.getMin());
            }
            if (point.hasMax() && !Relation.AT_MOST.holds(value, Protos.value(point.getMax()))) {
                return Protos.value(point.getMax());
            }
        }
        return value;
    }

    static boolean covers(PointSpec wide, PointSpec narrow) {
        return (!wide.hasMin()
                        || (narrow.hasMin()
                                && Relation.AT_LEAST.holds(Protos.value(narrow.getMin()), Protos.value(wide.getMin()))))
                && (!wide.hasMax()
                        || (narrow.hasMax()
                                && Relation.AT_MOST.holds(Protos.value(narrow.getMax()), Protos.value(wide.getMax()))));
    }
}
