package org.rouse.chip;

import static org.rouse.device.Uptime.NEVER;

import org.jspecify.annotations.Nullable;
import org.rouse.wire.ByteReader;
import org.rouse.wire.ByteWriter;

/** The radio, sensors and outputs. Their serial line carries the messages of {@link org.rouse.device.trace.PeripheralCodes}. */
final class Peripherals {
    private Peripherals() {}

    /** Null if no message has begun. The rest of one that has is waited for. */
    static @Nullable ByteReader poll() {
        int first = Drivers.serialRead();
        return first < 0 ? null : rest(first);
    }

    static ByteReader await() {
        return rest(awaitByte());
    }

    static void send(ByteWriter message) {
        Drivers.serialWrite(message.size() >> 8);
        Drivers.serialWrite(message.size());
        for (byte next : message.toArray()) {
            Drivers.serialWrite(next);
        }
    }

    private static ByteReader rest(int first) {
        byte[] message = new byte[first << 8 | awaitByte()];
        for (int at = 0; at < message.length; at++) {
            message[at] = (byte) awaitByte();
        }
        return new ByteReader(message);
    }

    private static int awaitByte() {
        int octet = Drivers.serialRead();
        while (octet < 0) {
            Drivers.sleepUntil(NEVER);
            octet = Drivers.serialRead();
        }
        return octet;
    }
}
