package org.rouse.wire;

import java.util.OptionalLong;

/**
 * Lets an outcome name its part by four bits, without a replayed frame ever ending the wrong lock.
 *
 * <p>A gateway never shortens a number that is {@link #BEHIND} or more below one that it has named to the device. So a
 * number that the device has heard in one frame is a lower bound for all later frames of that epoch. The device's own next
 * number is an upper bound, since the gateway shortens only what the device has locked. The device honours the bits only
 * if its bounds leave one candidate. It keeps them in RAM, and after a boot honours none until it has heard a whole
 * number. An old frame then gives it an old bound, which is still true.
 *
 * <p>A retracted offer lowers the upper bound, so a release could resolve too low. The gateway shortens a release only if
 * every such number is below the floor, where it is over anyway.
 */
public final class ShortNumbers {
    static final int MODULUS = 16;
    private static final int BEHIND = 4;

    private ShortNumbers() {}

    /** A gateway's side, for one device. It lasts as long as the gateway's frame counter. */
    public static final class Sender {
        private long highest;

        /** To be told every item that is packed for the device, in order. */
        public void packed(Downlink item) {
            highest = Math.max(highest, item.namedNumber());
        }

        /** The short form of an outcome for a number that the device has been heard to lock, if it has one. */
        public boolean mayShorten(long number, boolean commits, long floor) {
            return number > highest - BEHIND && (commits || number < floor + MODULUS);
        }

        /** A short outcome has been packed. */
        public void shortened(long number) {
            highest = Math.max(highest, number);
        }
    }

    /** A device's side. It starts afresh at each boot and join. */
    public static final class Receiver {
        private int epoch;
        private long counter;
        private long anchor;

        /** A frame has named this number to the device, in full or by a short form that was resolved. */
        public void heard(DeviceLink.Received frame, long number) {
            if (frame.epoch() > epoch) {
                epoch = frame.epoch();
                counter = frame.counter();
                anchor = number;
            } else if (follows(frame)) {
                counter = frame.counter();
                anchor = Math.max(anchor, number);
            }
        }

        /** The number that a short outcome stands for, unless that is in doubt. */
        public OptionalLong resolve(DeviceLink.Received frame, int lowBits, long nextNumber) {
            long number = nextNumber - Math.floorMod(nextNumber - lowBits, MODULUS);
            boolean isAlone = nextNumber - (anchor - BEHIND) <= MODULUS;
            return follows(frame) && isAlone && number > anchor - BEHIND
                    ? OptionalLong.of(number)
                    : OptionalLong.empty();
        }

        private boolean follows(DeviceLink.Received frame) {
            return frame.epoch() == epoch && frame.counter() >= counter;
        }
    }
}
