package org.rouse.coordinator;

import org.jspecify.annotations.Nullable;

/** How full a coordinator's disk is. Coordinators hold the same data, so equal disks fill together. */
public record DiskUsage(String node, long freeMib, long totalMib) {
    /** A degree of fullness. It takes both a small share and few bytes, since a fifth of a very large disk is plenty. */
    enum Level {
        FULL("disk-full", 5, 2 << 10),
        LOW("disk-low", 20, 10 << 10);

        final String alarm;
        private final int freePercent;
        private final long freeMib;

        Level(String alarm, int freePercent, long freeMib) {
            this.alarm = alarm;
            this.freePercent = freePercent;
            this.freeMib = freeMib;
        }
    }

    /** The worst that it has reached. It leaves {@code before} only with a tenth to spare, as each snapshot takes some room for a moment. */
    @Nullable
    Level level(@Nullable Level before) {
        for (Level level : Level.values()) {
            if (freeMib < limitMib(level) * (level == before ? 1.1 : 1)) {
                return level;
            }
        }
        return null;
    }

    /** Half of the room that raises the last alarm is left, so a person has been called before anything goes. */
    boolean mustGiveUpRecords() {
        return freeMib < limitMib(Level.FULL) / 2;
    }

    private double limitMib(Level level) {
        return Math.min((double) level.freeMib, totalMib * (level.freePercent / 100.0));
    }

    String warning(Level level) {
        return "the disk of " + node + " has under "
                + (long) Math.ceil(limitMib(level)) + " MiB free of " + totalMib
                + ". Old routine decisions go first, then old trends if other replicas have room, and a coordinator stops when its disk is full; free some space or enlarge the disk";
    }
}
