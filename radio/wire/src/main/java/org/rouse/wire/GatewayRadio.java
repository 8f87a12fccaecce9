package org.rouse.wire;

import java.util.List;

/**
 * A gateway's radio on one cell's two channels. It is called, and calls back, on the gateway's loop, and never calls
 * back from inside a call. It tells nothing of what was lost on the way.
 */
public interface GatewayRadio {
    /** The most that a frame's payload may hold. */
    int payloadLimitBytes();

    /** False while it is known to be gone, such as a radio behind a socket that has stopped answering. */
    default boolean isPresent() {
        return true;
    }

    /**
     * Asks for an answer over the link to the radio, and takes no airtime. The answer may be lost, and a newer ping replaces an older.
     * A radio in the gateway's own process has no such link, and need not answer.
     */
    default void ping(Runnable answered) {}

    /** While it is muted it need pass on no frames of devices, since even dropping them takes the gateway's time. It starts unmuted. */
    default void setMuted(boolean muted) {}

    /** In place of any earlier listener. */
    void listen(Listener listener);

    /**
     * Queues a frame. It takes the channel once for each hop to the farthest of the devices, and only they receive it.
     *
     * @param ticket any number, which comes back in {@link Listener#frameSent}
     */
    void send(long ticket, Frame frame, List<Long> hardwareIds);

    /**
     * Queues a wake call of one to eight addresses.
     *
     * @param ticket any number, which comes back in {@link Listener#callSent}
     */
    void wake(long ticket, List<WakeAddress> addresses);

    /** While the listener is being given a frame: at most how long that has waited since the radio received it, as far as is known. */
    default int mayHaveWaitedMs() {
        return 0;
    }

    /**
     * What the radio reports. A report from a radio behind a socket may be lost or late, so {@code tookUs} is by the radio's
     * own clock, from when it was handed the frame or call.
     */
    interface Listener {
        /** A device's frame, and the hop count that its mesh header shows. */
        void received(Frame frame, int hops);

        /** The frame's first hop is over, or ({@code left} is false) the radio found no turn on the channel. */
        void frameSent(long ticket, boolean left, long tookUs);

        /** The call is over, or ({@code left} is false) it was dropped after waiting 250 ms. */
        void callSent(long ticket, boolean left, long tookUs);
    }
}
