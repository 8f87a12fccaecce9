package org.rouse.verification.oracle;

import org.jspecify.annotations.Nullable;
import org.rouse.record.RecordedOp;
import org.rouse.tuples.Tuple;
import org.rouse.verification.history.DeviceHistory;

/** One point of one device. */
record PlantOutput(String device, String point) {
    static PlantOutput of(RecordedOp op) {
        return of(op.bag(), op.tuple());
    }

    static PlantOutput of(String device, @Nullable Tuple tuple) {
        return new PlantOutput(device, DeviceHistory.point(tuple));
    }

    @Override
    public String toString() {
        return device + " " + point;
    }
}
