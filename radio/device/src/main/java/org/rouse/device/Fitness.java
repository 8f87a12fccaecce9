package org.rouse.device;

import java.util.List;
import org.rouse.wire.Uplink.Sample.Kind;

/** What a board knows of its own condition. Where several apply, it gives the last. */
public enum Fitness {
    OK(Kind.FIT),
    LOW_BATTERY(Kind.LOW_BATTERY),
    OVERRIDE(Kind.OVERRIDDEN),
    FAULT(Kind.UNFIT);

    static final List<Fitness> IN_FLASH = List.of(OK, FAULT, OVERRIDE, LOW_BATTERY);

    final Kind sample;

    Fitness(Kind sample) {
        this.sample = sample;
    }

    public boolean takesPart() {
        return this == OK || this == LOW_BATTERY;
    }
}
