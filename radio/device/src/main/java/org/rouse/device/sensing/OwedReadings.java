package org.rouse.device.sensing;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.rouse.device.Reading;

/** Each sensor's newest reading, for as long as there is no room to number it. */
public final class OwedReadings {
    private final Map<Integer, Reading> byPoint = new TreeMap<>();

    /** Whether the point's bag lags what was sensed. */
    public boolean has(int point) {
        return byPoint.containsKey(point);
    }

    void put(Reading reading) {
        byPoint.put(reading.point(), reading);
    }

    void remove(int point) {
        byPoint.remove(point);
    }

    void removeIf(Predicate<Reading> isNumbered) {
        byPoint.values().removeIf(isNumbered);
    }

    void clear() {
        byPoint.clear();
    }
}
