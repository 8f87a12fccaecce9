package org.rouse.hardware;

import org.rouse.wire.Frame;

/** The air as a device sees it. */
public interface Antenna {
    /** Only from inside a step of the agenda. */
    void send(Frame frame, Sender sender);

    /** The radio that a frame or call starts from. */
    interface Sender {
        /** False once it has lost power or is jammed: what it had queued then reaches nobody. */
        boolean isHeard();

        /** The first hop is over, or ({@code left} is false) the radio gave up waiting for the channel. */
        void sent(boolean left);
    }
}
