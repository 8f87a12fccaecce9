package org.rouse.hardware;

/**
 * A device's drifting clock for one spell of power, and the windows that it schedules. Windows are arithmetic, not
 * timers, so a sleeping device costs nothing to simulate.
 *
 * @param onAtUs the true time at which uptime was zero
 * @param phaseUs the uptime at which the first window opens
 */
record DeviceClock(long onAtUs, long driftPpb, long periodUs, long phaseUs) {
    private static final long BILLION = 1_000_000_000;

    long uptimeAt(long trueUs) {
        long elapsedUs = trueUs - onAtUs;
        return elapsedUs + (long) ((double) elapsedUs * driftPpb / BILLION);
    }

    /** The first true time at which the clock shows at least this. */
    long trueTimeOf(long uptimeUs) {
        long trueUs = onAtUs + (long) ((double) uptimeUs * BILLION / (BILLION + driftPpb)) - 2;
        while (uptimeAt(trueUs) < uptimeUs) {
            trueUs++;
        }
        return trueUs;
    }

    long windowUs() {
        return periodUs / Physics.WINDOWS_IN_A_PERIOD;
    }

    boolean isInWindow(long trueUs) {
        long sinceFirstUs = uptimeAt(trueUs) - phaseUs;
        return sinceFirstUs >= 0 && sinceFirstUs % periodUs < windowUs();
    }

    /** As an uptime. */
    long nextOpening(long trueUs) {
        return phaseUs + (Math.floorDiv(uptimeAt(trueUs) - phaseUs, periodUs) + 1) * periodUs;
    }

    /** The true time at which the window that is open then will close. */
    long closing(long trueUs) {
        return trueTimeOf(nextOpening(trueUs) - periodUs + windowUs());
    }

    long outsideWindowsUs(long fromUs, long toUs) {
        return Math.max(0, toUs - fromUs - (inWindowsUntil(toUs) - inWindowsUntil(fromUs)));
    }

    private long inWindowsUntil(long trueUs) {
        long sinceFirstUs = Math.max(0, uptimeAt(trueUs) - phaseUs);
        return sinceFirstUs / periodUs * windowUs() + Math.min(sinceFirstUs % periodUs, windowUs());
    }
}
