package org.rouse.device;

import org.rouse.wire.Frame;

/**
 * What a board calls, one call at a time and always while awake. Each power-on makes a new instance, since a power cut
 * loses all RAM.
 */
public interface Firmware {
    /** The first call. Firmware samples its sensors by {@link Board#sense}. */
    void boot();

    /** A sensor's new sample, or an event. */
    void sampled(Reading reading);

    void received(Frame frame);

    /** A wake call named this device, one of its groups or its cell. It is not told which. */
    void wakeCall();

    void timer(int timer);

    /** The frame's first hop is over, or ({@code left} is false) it was dropped after waiting 250 ms. */
    void sent(Frame frame, boolean left);

    /** The oldest unfinished write is in flash. */
    void flashWritten();

    /** Only after {@link Board#watchWindows}. The board listens in its windows by itself. */
    default void windowOpens() {}

    default void windowCloses() {}

    /** {@link Board#fitness} has changed. */
    void fitnessChanged();
}
