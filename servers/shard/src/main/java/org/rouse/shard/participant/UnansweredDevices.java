package org.rouse.shard.participant;

import java.util.HashMap;
import java.util.Map;

/**
 * The devices that have let parts go unanswered since they were last heard. A gateway calls a device silent only after tries
 * that went on the air, so one whose own radio is dead never does. Each new round would then lock the other devices in vain.
 */
final class UnansweredDevices {
    /** One round may just have met a crowded channel. */
    private static final int LEAST_ROUNDS = 2;

    private static final long LEAST_US = 3_000_000;

    /** Parts that were out together count once. */
    private record Waits(int rounds, long totalUs, long untilUs) {}

    private final Map<String, Waits> byDevice = new HashMap<>();

    void add(String device, long askedUs, long nowUs) {
        byDevice.merge(
                device,
                new Waits(1, nowUs - askedUs, nowUs),
                (before, any) -> new Waits(
                        before.rounds + (askedUs >= before.untilUs ? 1 : 0),
                        before.totalUs + nowUs - Math.max(askedUs, before.untilUs),
                        nowUs));
    }

    /** Forgets the device's waits, and returns whether it had been in doubt. */
    boolean forget(String device) {
        boolean doubted = isInDoubt(device);
        byDevice.remove(device);
        return doubted;
    }

    boolean isInDoubt(String device) {
        Waits waits = byDevice.get(device);
        return waits != null && waits.rounds >= LEAST_ROUNDS && waits.totalUs >= LEAST_US;
    }
}
