package org.rouse.device;

import org.rouse.tuples.Value;

/**
 * A sensor's sample or an event, as the board hands it over.
 *
 * @param value one that is not of its point's type or range, such as the text NaN, says that a sensor is broken
 * @param point an index into {@link Provisioning#points}
 * @param mark means something to the board alone; firmware hands it back in {@link DeviceLog#numbered}, and need not
 *     store it
 */
public record Reading(int point, Value value, int mark) {}
