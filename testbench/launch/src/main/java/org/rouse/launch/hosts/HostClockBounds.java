package org.rouse.launch.hosts;

/**
 * How far the run's clock is ahead of this machine's monotonic clock. The runner read its clock between a beat's leaving
 * and its cue's arrival, which bounds the offset from both sides whatever the paths' delays. Bounds that have crossed
 * show drift, which is added to the uncertainty.
 */
final class HostClockBounds {
    private long atLeastUs = Long.MIN_VALUE;
    private long atMostUs = Long.MAX_VALUE;
    private long shortestTripUs = Long.MAX_VALUE;

    void add(long sentUs, long runnerUs, long receivedUs) {
        atLeastUs = Math.max(atLeastUs, runnerUs - receivedUs);
        atMostUs = Math.min(atMostUs, runnerUs - sentUs);
        shortestTripUs = Math.min(shortestTripUs, receivedUs - sentUs);
    }

    long offsetUs() {
        return atLeastUs + (atMostUs - atLeastUs) / 2;
    }

    long uncertaintyUs() {
        return (shortestTripUs + 1) / 2 + Math.max(0, atLeastUs - atMostUs) / 2;
    }
}
