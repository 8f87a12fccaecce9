package org.rouse.hardware;

import java.util.SplittableRandom;

/**
 * Which radios of a cell sense each other. Each pair is drawn from the seed and the two radios' places alone, so every
 * process and every restart of a run agrees on it.
 *
 * @param hidden the share of pairs that do not, among radios of different paths
 */
record CarrierSense(long seed, double hidden) {
    /** Where a radio stands: at a gateway, or on the path of the device with this hardware id. */
    sealed interface Position {}

    record AtGateway() implements Position {}

    record OnPath(long hardwareId, int place) implements Position {}

    boolean sense(Position one, Position other) {
        if (hidden > 0 && one instanceof OnPath a && other instanceof OnPath b && a.hardwareId != b.hardwareId) {
            return new SplittableRandom(key(a) + key(b)).nextDouble() >= hidden;
        }
        return true;
    }

    private long key(OnPath position) {
        long path = new SplittableRandom(seed).nextLong() ^ position.hardwareId;
        return new SplittableRandom(new SplittableRandom(path).nextLong() + position.place).nextLong();
    }
}
