package org.rouse.chip;

import org.rouse.device.Board;
import org.rouse.device.trace.BoardCodec;
import org.rouse.wire.ByteReader;

/**
 * The image's entry. A chip that has been installed is a device. A blank one replays a trace, so the very image that passed the
 * replay is the one that votes.
 */
public final class ChipMain {
    private ChipMain() {}

    public static void main(String[] arguments) {
        try {
            if (Drivers.installation(0) == (Board.BLANK & 0xFF)) {
                new MeteredReplay().run();
                Drivers.halt(0);
            }
            new ChipBoard(BoardCodec.provisioning(installation()), new RandomSource(Drivers::noise, ChipMain::nap))
                    .run();
        } catch (RuntimeException failure) {
            String cause = failure.getMessage();
            say(cause == null ? "the firmware threw an exception" : cause);
            Drivers.halt(1);
        }
    }

    static void say(String line) {
        for (int at = 0; at < line.length(); at++) {
            Drivers.say(line.charAt(at));
        }
        Drivers.say('\n');
    }

    private static void nap() {
        Drivers.sleepUntil(Drivers.uptimeUs() + 20);
    }

    /** The page holds a length in two bytes, and then the provisioning. */
    private static ByteReader installation() {
        byte[] bytes = new byte[Drivers.installation(0) << 8 | Drivers.installation(1)];
        for (int at = 0; at < bytes.length; at++) {
            bytes[at] = (byte) Drivers.installation(Short.BYTES + at);
        }
        return new ByteReader(bytes);
    }
}
