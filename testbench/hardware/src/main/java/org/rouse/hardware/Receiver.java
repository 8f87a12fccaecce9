package org.rouse.hardware;

/** When a device's data radio was listening, by request or by schedule. */
final class Receiver {
    private static final long STILL_ON = Long.MAX_VALUE;

    private final DeviceClock clock;
    private long onFromUs = Long.MIN_VALUE;
    private long onUntilUs = Long.MIN_VALUE;
    private long sentUntilUs = Long.MIN_VALUE;

    Receiver(DeviceClock clock) {
        this.clock = clock;
    }

    boolean isOn() {
        return onUntilUs == STILL_ON;
    }

    void turnOn(long nowUs) {
        if (onUntilUs < nowUs) {
            onFromUs = nowUs;
        }
        onUntilUs = STILL_ON;
    }

    void turnOff(long nowUs) {
        if (isOn()) {
            onUntilUs = nowUs;
        }
    }

    void sentUntil(long nowUs) {
        sentUntilUs = nowUs;
    }

    boolean listenedThroughout(long fromUs, long toUs) {
        if (sentUntilUs > fromUs) {
            return false;
        }
        long coveredUs = fromUs;
        while (coveredUs < toUs) {
            if (onFromUs <= coveredUs && coveredUs < onUntilUs) {
                coveredUs = onUntilUs;
            } else if (clock.isInWindow(coveredUs)) {
                coveredUs = clock.closing(coveredUs);
            } else {
                return false;
            }
        }
        return true;
    }
}
