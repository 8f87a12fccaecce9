package org.rouse.translator.standins;

import org.teavm.interop.Unmanaged;

/** Java's casts of a double, written so that C's cast sees only a number that fits. */
@Unmanaged
public final class Casts {
    private Casts() {}

    public static long toLong(double number) {
        if (number > -0x1p63 && number < 0x1p63) {
            return (long) number;
        }
        return number > 0 ? Long.MAX_VALUE : number < 0 ? Long.MIN_VALUE : 0;
    }

    public static int toInt(double number) {
        if (number > -0x1p31 && number < 0x1p31) {
            return (int) number;
        }
        return number > 0 ? Integer.MAX_VALUE : number < 0 ? Integer.MIN_VALUE : 0;
    }
}
