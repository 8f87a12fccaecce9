package org.rouse.client;

import java.time.Duration;
import java.util.function.Consumer;

/** Follows one building's devices, by asking what has changed since the last look. */
public final class DeviceChanges {
    private static final int PAGE = 1_000;
    /** A request that takes longer than this may have been answered for a later span than was meant. */
    private static final Duration OVERLAP = Duration.ofSeconds(2);

    private static final Duration LONGEST_SPAN = Duration.ofHours(1);

    private final String building;
    private final RouseClient cluster;
    /** The version of the site at the last look at every device, or zero if such a look is due. */
    private long siteVersion;

    private long lookedNs;

    /** Which devices a look has handed over. */
    public enum Seen {
        ALL,
        CHANGED,
        /** Some at most, since the building's leader did not answer. */
        UNKNOWN
    }

    public DeviceChanges(String building, RouseClient cluster) {
        this.building = building;
        this.cluster = cluster;
    }

    /** The next look is at every device. */
    public synchronized void startAgain() {
        siteVersion = 0;
    }

    /** Looks take turns, so no older row is handed over after a newer one. */
    public synchronized Seen look(long version, Consumer<Device> devices) {
        long startedNs = System.nanoTime();
        boolean atAll = version != siteVersion || startedNs - lookedNs > LONGEST_SPAN.toNanos();
        boolean prompt = true;
        for (String after = ""; ; ) {
            long askedNs = System.nanoTime();
            Rows<Device> page =
                    cluster.devices(building, after, PAGE, atAll ? null : OVERLAP.plusNanos(askedNs - lookedNs));
            prompt &= atAll || System.nanoTime() - askedNs < OVERLAP.toNanos();
            if (!page.missing().isEmpty()) {
                return Seen.UNKNOWN;
            }
            for (Device device : page.rows()) {
                devices.accept(device);
                after = device.name();
            }
            if (!page.more()) {
                break;
            }
        }
        siteVersion = version;
        lookedNs = prompt ? startedNs : lookedNs;
        return atAll ? Seen.ALL : Seen.CHANGED;
    }
}
