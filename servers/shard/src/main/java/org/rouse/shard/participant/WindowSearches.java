package org.rouse.shard.participant;

import java.util.HashMap;
import java.util.Map;
import org.rouse.messages.proto.DeviceSpec;

/** How long each device without a wake-up receiver has been sought since it was heard. Its gateway cannot tell that it has failed to answer. */
public final class WindowSearches {
    private static final int WINDOWS = 4;

    /** A gateway goes on seeking for somewhat longer than this after each probe. */
    private static final long PROBE_LASTS_US = 4_000_000;

    private record Search(long soughtUs, long probedUs) {}

    private final Map<String, Search> byDevice = new HashMap<>();

    WindowSearches() {}

    /** How long a device may be sought in vain before it counts as silent. */
    public static long longestUs(DeviceSpec device) {
        return 1000L * WINDOWS * device.getWakePeriodMs() + PROBE_LASTS_US;
    }

    /** Counts a probe. True if those before it have been enough. */
    boolean probedInVain(DeviceSpec device, long nowUs) {
        Search before = byDevice.get(device.getName());
        long soughtUs = before == null ? 0 : before.soughtUs + Math.min(nowUs - before.probedUs, PROBE_LASTS_US);
        byDevice.put(device.getName(), new Search(soughtUs, nowUs));
        return soughtUs >= longestUs(device);
    }

    void forget(String device) {
        byDevice.remove(device);
    }
}
