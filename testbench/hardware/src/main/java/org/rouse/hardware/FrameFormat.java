package org.rouse.hardware;

import org.rouse.scenario.Settings;
import org.rouse.wire.Frame;

/** How much a data frame holds on each kind of radio, and how long one hop of it takes. */
public enum FrameFormat {
    /** The 1.3 ms stands for channel access and collisions. */
    QUEUE(106, 27, 1_300),
    CSMA(97, 36, 0);

    private static final long BYTE_US = 32;

    private final int payloadLimitBytes;
    private final int headerBytes;
    private final long accessUs;

    FrameFormat(int payloadLimitBytes, int headerBytes, long accessUs) {
        this.payloadLimitBytes = payloadLimitBytes;
        this.headerBytes = headerBytes;
        this.accessUs = accessUs;
    }

    public static FrameFormat of(Settings.Radio radio) {
        return switch (radio.access()) {
            case QUEUE -> QUEUE;
            case CSMA -> CSMA;
        };
    }

    public int payloadLimitBytes() {
        return payloadLimitBytes;
    }

    public long airtimeUs(Frame frame) {
        return accessUs + (headerBytes + frame.payloadBytes()) * BYTE_US;
    }

    void requireFits(Frame frame) {
        if (frame.payloadBytes() > payloadLimitBytes) {
            throw new IllegalArgumentException(
                    "this radio's frames hold at most " + payloadLimitBytes + " bytes, not " + frame.payloadBytes());
        }
    }
}
