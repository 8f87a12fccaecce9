package org.rouse.verification.oracle;

import org.jspecify.annotations.Nullable;
import org.rouse.record.RecordedOp;
import org.rouse.tuples.Tuple;
import org.rouse.verification.history.DeviceHistory;

/** One point of one device. */
record Output(String device, String point) {
    static Output of(RecordedOp op) {
        return of(op.bag(), op.tuple());
    }

    static Output of(String device, @Nullable Tuple tuple) {
        return new Output(device, DeviceHistory.point(tuple));
    }

    @Override
    public String toString() {
        return device + " " + point;
    }
}
