package org.rouse.hardware;

/** Carries one transmission at a time, first come first served. */
final class SerialChannel {
    static final long TOO_LONG = -1;

    private long freeAtUs = Long.MIN_VALUE;
    private long busyUs;

    /** Books the next free turn, and returns the wait for it; or {@link #TOO_LONG}, booking nothing. */
    long book(long nowUs, long airtimeUs, long patienceUs) {
        long startUs = Math.max(nowUs, freeAtUs);
        if (startUs - nowUs > patienceUs) {
            return TOO_LONG;
        }
        freeAtUs = startUs + airtimeUs;
        busyUs += airtimeUs;
        return startUs - nowUs;
    }

    long busyUs() {
        return busyUs;
    }
}
