package org.rouse.scenario;

import java.util.List;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * A sensor's new sample, or an event.
 *
 * @param row its data row in stimuli.csv, from 1
 * @param expects the rules that an ideal system would fire for it; only scoring reads them
 */
public record Stimulus(int row, long atUs, String device, String point, Value value, List<String> expects) {
    public Tuple tuple() {
        return Tuple.point(point, value);
    }
}
