package org.rouse.hardware;

import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.rouse.record.RecordLine;
import org.rouse.record.Recorder;

/** What really crossed the path between one device and its gateway, for the checks. */
final class PathLog {
    /** A shorter silence leaves no shard waiting. A longer one is recorded in pieces, since it may never end. */
    private static final long LEAST_SILENCE_US = 500_000;

    private static final int ARRIVALS_KEPT = 16;
    private static final long NEVER = Long.MAX_VALUE;

    private final String device;
    private final LongSupplier wallUs;
    private final Recorder recorder;
    private final long[] arrivalsUs = new long[ARRIVALS_KEPT];
    private int next;
    private long lostUs = NEVER;

    PathLog(String device, LongSupplier wallUs, Recorder recorder) {
        this.device = device;
        this.wallUs = wallUs;
        this.recorder = recorder;
        Arrays.fill(arrivalsUs, NEVER);
    }

    /** A frame or a call was lost, on its way in either direction. */
    void lost() {
        long nowUs = wallUs.getAsLong();
        if (lostUs == NEVER || recordSilence(nowUs)) {
            lostUs = nowUs;
        }
    }

    /** A frame from the device has reached the gateway. */
    void arrived() {
        long nowUs = wallUs.getAsLong();
        if (lostUs != NEVER) {
            recordSilence(nowUs);
            lostUs = NEVER;
        }
        arrivalsUs[next] = nowUs;
        next = (next + 1) % ARRIVALS_KEPT;
    }

    /** The last arrival up to this time. Empty if there was none, or too many have followed. */
    OptionalLong lastHeardUs(long byUs) {
        return Arrays.stream(arrivalsUs).filter(atUs -> atUs <= byUs).max();
    }

    private boolean recordSilence(long nowUs) {
        boolean isLong = nowUs - lostUs >= LEAST_SILENCE_US;
        if (isLong) {
            recorder.write(new RecordLine.Silence(lostUs, nowUs, device));
        }
        return isLong;
    }
}
