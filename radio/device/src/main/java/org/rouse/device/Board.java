package org.rouse.device;

import java.util.List;
import org.rouse.wire.Frame;

/**
 * All that firmware can reach. Nothing here calls back from inside a call.
 *
 * <p>The board is awake while it listens, wakes, writes flash, or has frames that wait or are being sent. Otherwise it
 * sleeps, except in its scheduled windows, when it listens by itself. Firmware's own code takes no time.
 */
public interface Board extends BoardServices, BoardFlash {
    int TIMERS = 16;
    /** A sleeping board needs this long to wake. */
    long WAKING_US = 2_000;

    /**
     * Sets a one-shot timer, in place of its earlier setting. If it finds the board asleep, {@link Firmware#timer}
     * comes 2 ms later.
     *
     * @param timer from 0 and below {@link #TIMERS}
     */
    void setTimer(int timer, long atUptimeUs);

    void cancelTimer(int timer);

    /** Keeps the receiver on until {@link #sleep}. It hears nothing while the board itself is sending. */
    void listen();

    /** Turns the receiver off, outside the scheduled windows. */
    void sleep();

    /** Queues a frame for the gateway. {@link Firmware#sent} follows. */
    void send(Frame frame);

    /** Sets the wake-up receiver's groups, at most four. A power cut clears them. */
    void setWakeGroups(List<Integer> groups);

    /** Masks or unmasks the wake-up receiver's interrupt. It is unmasked at boot; a masked one misses every call. */
    void hearWakeCalls(boolean hear);

    /** From the hardware's random number generator. */
    long random();

    boolean isInWindow();

    /**
     * Turns {@link Firmware#windowOpens} and {@link Firmware#windowCloses} on or off. They are off at boot. Frames are
     * received in windows either way.
     */
    void watchWindows(boolean watch);

    /** The time awake outside the scheduled windows since power came on. */
    long extraAwakeUs();
}
