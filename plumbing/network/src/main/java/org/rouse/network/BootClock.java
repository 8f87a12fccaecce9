package org.rouse.network;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * A steady clock that counts the time for which the machine is suspended, so that a suspension looks like any other pause.
 *
 * <p>Java's own steady clock leaves that time out, and Linux's uptime has it. The uptime is read only when the date has moved against the
 * steady clock, as it does in every suspension. A date that is merely set leaves the uptime as it was, and so changes nothing here.
 */
final class BootClock {
    /** The uptime is given in hundredths of a second. */
    private static final long UPTIME_STEP_US = 10_000;

    /** Entering and leaving a suspension takes longer than this, on the steady clock too. */
    private static final long LOOK_EVERY_US = 1_000;

    private final LongSupplier awakeUs;
    private final LongSupplier wallUs;
    private final Supplier<OptionalLong> uptimeUs;
    /** The most by which the uptime was ahead at the start. Empty on a system that does not tell it. */
    private final OptionalLong firstLeadUs;

    private volatile long dateLeadUs;
    private volatile long lookedUs;
    private volatile long suspendedUs;

    BootClock(LongSupplier awakeUs) {
        this(awakeUs, () -> System.currentTimeMillis() * 1_000, BootClock::readUptimeUs);
    }

    BootClock(LongSupplier awakeUs, LongSupplier wallUs, Supplier<OptionalLong> uptimeUs) {
        this.awakeUs = awakeUs;
        this.wallUs = wallUs;
        this.uptimeUs = uptimeUs;
        long beforeUs = awakeUs.getAsLong();
        OptionalLong firstUs = uptimeUs.get();
        firstLeadUs = firstUs.isEmpty() ? firstUs : OptionalLong.of(firstUs.getAsLong() + UPTIME_STEP_US - beforeUs);
        lookedUs = awakeUs.getAsLong();
        dateLeadUs = wallUs.getAsLong() - lookedUs;
    }

    /** Any thread may ask. */
    long nowUs() {
        long nowUs = awakeUs.getAsLong();
        if (nowUs - lookedUs >= LOOK_EVERY_US) {
            if (firstLeadUs.isPresent() && Math.abs(wallUs.getAsLong() - nowUs - dateLeadUs) > UPTIME_STEP_US) {
                measure();
            }
            lookedUs = nowUs;
        }
        return nowUs + suspendedUs;
    }

    /** The readings are in the order that never makes a suspension longer than it was. */
    private synchronized void measure() {
        long leadUs = wallUs.getAsLong() - awakeUs.getAsLong();
        uptimeUs.get().ifPresent(upUs -> {
            suspendedUs = Math.max(suspendedUs, upUs - awakeUs.getAsLong() - firstLeadUs.getAsLong());
            dateLeadUs = leadUs;
        });
    }

    /** Through a stream, since a channel fails on a thread that has been interrupted. */
    static OptionalLong readUptimeUs() {
        try (InputStream file = new FileInputStream("/proc/uptime")) {
            String seconds = new String(file.readAllBytes(), StandardCharsets.US_ASCII).split(" ", -1)[0];
            return OptionalLong.of(new BigDecimal(seconds).movePointRight(6).longValue());
        } catch (IOException | NumberFormatException untold) {
            return OptionalLong.empty();
        }
    }
}
