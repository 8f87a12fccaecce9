package org.rouse.proxy;

import java.math.BigDecimal;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Value;

/** How the readings of one actuator compare with its commands. Two that judge alike are equal. */
public interface ReadbackCheck {
    /** The rank of what no command gets past, such as a switch at the equipment. */
    int ABOVE_ALL = 0;
    /** The rank of a command that goes before no other writer's. */
    int UNRANKED = Integer.MAX_VALUE;

    /** The nearest value in the point's range. */
    Value clamp(Value value);

    /** What the port is written, and reads back, for a command at this level of hold. The base value's is zero. */
    default Value target(Value value, int level) {
        return clamp(value);
    }

    /** Where a command at this level stands among the output's writers. The smaller rank wins. */
    default int rankOfLevel(int level) {
        return UNRANKED;
    }

    /** The same of a target or a reading. */
    default int rank(Value state) {
        return UNRANKED;
    }

    /** What the port is written, and reads, for no command at all. Empty if the equipment keeps its last value. */
    default Optional<Value> vacancy() {
        return Optional.empty();
    }

    /** Whether the reading is that of this command, within the point's tolerance. */
    boolean shows(Value reading, Value command);

    /**
     * Whether the equipment may have rounded the command to this reading. It is asked only of a reading that follows the write.
     *
     * @param moved whether the reading differs from the one before the write
     */
    boolean mayBeRounded(Value reading, Value command, boolean moved);

    /** Whether the point can hold no value between the reading and the command. */
    default boolean isNextTo(Value reading, Value command) {
        return false;
    }

    /** Whether a write of the command that broke off, at a point that showed {@code before}, may have left this reading. */
    default boolean isHalfWritten(Value reading, Value before, Value command) {
        return false;
    }

    /** Whether the value means anything to the point. A fraction is none of a list of states. */
    default boolean isMeaningful(Value command) {
        return true;
    }

    /** The reading as a counter has it. Empty if the point cannot run over. */
    default Optional<Count> count(Value reading) {
        return Optional.empty();
    }

    /** A counter has come so far, and goes back to zero at its {@code range}. */
    record Count(double counted, double range) {}

    static Value within(Value value, @Nullable BigDecimal min, @Nullable BigDecimal max) {
        if (!(value instanceof Value.Decimal decimal)) {
            return value;
        }
        BigDecimal number = min == null ? decimal.number() : decimal.number().max(min);
        return Value.of(max == null ? number : number.min(max));
    }

    /** Whether the reading is within 2% of what was written. */
    static boolean isRounding(BigDecimal read, BigDecimal written) {
        return read.subtract(written).abs().multiply(BigDecimal.valueOf(50)).compareTo(written.abs()) <= 0;
    }
}
