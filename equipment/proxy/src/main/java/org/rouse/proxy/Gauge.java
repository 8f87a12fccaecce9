package org.rouse.proxy;

import org.rouse.tuples.Value;

/** How the readings of one actuator compare with its commands. Two that judge alike are equal. */
public interface Gauge {
    /** The nearest value in the point's range. */
    Value clamp(Value value);

    /** Whether the reading is that of this command, within the point's tolerance. */
    boolean shows(Value reading, Value command);

    /**
     * Whether the equipment may have rounded the command to this reading. It is asked only of a reading that follows the write.
     *
     * @param moved whether the reading differs from the one before the write
     */
    boolean mayBeRounded(Value reading, Value command, boolean moved);
}
