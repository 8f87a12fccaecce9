package org.rouse.device;

import org.rouse.wire.Uplink.Sample.Kind;

/** What a board knows of its own condition. Where several apply, it gives the last. */
public enum BoardCondition {
    OK(Kind.FIT),
    LOW_BATTERY(Kind.LOW_BATTERY),
    OVERRIDE(Kind.OVERRIDDEN),
    FAULT(Kind.UNFIT);

    private final Kind sample;

    BoardCondition(Kind sample) {
        this.sample = sample;
    }

    /** The sample that tells of it. */
    public Kind sample() {
        return sample;
    }

    public boolean takesPart() {
        return this == OK || this == LOW_BATTERY;
    }
}
