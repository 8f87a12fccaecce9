package org.rouse.gateway.cell;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.rouse.platform.Loop;

/**
 * Tells a radio that sends nothing on one of its channels from one that is merely busy.
 *
 * <pre>
 * working --nothing leaves for some seconds, in many tries--> dead --something leaves--> working
 * </pre>
 *
 * A gateway that has given up its cell has nothing to send, so its radio is handed its last failure again now and then, as a dead
 * one is. Devices ignore what is late.
 */
final class RadioWatch {
    private static final long DEAD_AFTER_US = 3_000_000;
    private static final int FEWEST_FAILURES = 6;
    /** Failures that are further apart say nothing of the time between. */
    private static final long LONGEST_LULL_US = 10_000_000;

    private static final long TRY_AGAIN_US = 2_000_000;

    private final Loop loop;
    private final BooleanSupplier isOnStandby;
    private int failures;
    private long firstUs;
    private long lastUs;
    private boolean dead;
    private Loop.@Nullable Timer trial;

    RadioWatch(Loop loop, BooleanSupplier isOnStandby) {
        this.isOnStandby = isOnStandby;
        this.loop = loop;
    }

    boolean isDead() {
        return dead;
    }

    void left() {
        failures = 0;
        dead = false;
        if (trial != null) {
            trial.cancel();
            trial = null;
        }
    }

    void failed(Runnable again) {
        long nowUs = loop.nowUs();
        if (failures == 0 || nowUs - lastUs > LONGEST_LULL_US) {
            failures = 0;
            firstUs = nowUs;
        }
        failures = Math.min(failures + 1, FEWEST_FAILURES);
        lastUs = nowUs;
        dead |= failures == FEWEST_FAILURES && nowUs - firstUs >= DEAD_AFTER_US;
        if (trial == null) {
            trial = loop.after(TRY_AGAIN_US, () -> {
                trial = null;
                if (dead || isOnStandby.getAsBoolean()) {
                    again.run();
                }
            });
        }
    }
}
