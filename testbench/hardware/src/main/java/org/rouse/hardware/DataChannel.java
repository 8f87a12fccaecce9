package org.rouse.hardware;

/** How a cell's radios share its data channel. It is called from steps of the agenda. */
interface DataChannel {
    /** A new gateway's radio. */
    Transmitter gateway();

    /** A new radio on a device's path: the device's own at place 0, and then its relays. */
    Transmitter onPath(long hardwareId, int place);

    /** For how long anything has been on the air. */
    long busyUs();

    /** One radio. */
    interface Transmitter {
        /** Queues one hop, which is dropped if it would have to wait for longer than {@code patienceUs}. */
        void transmit(long airtimeUs, long patienceUs, Hop hop);
    }

    /** Is told once what became of a hop, and never from inside {@link Transmitter#transmit}. */
    interface Hop {
        /** Its airtime has just ended. */
        void over(long waitedUs, boolean collided);

        /** It never went on the air. */
        void dropped();
    }
}
