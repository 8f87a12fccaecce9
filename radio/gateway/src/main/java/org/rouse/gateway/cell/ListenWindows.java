package org.rouse.gateway.cell;

import org.rouse.wire.Downlink;

/** When a device without a wake-up receiver listens: in its scheduled windows, and more often while it is attentive. */
public final class ListenWindows {

    private static final long US_A_MS = 1_000;
    private static final int WINDOWS_A_PERIOD = 100;
    private static final int US_FOR_ONE_OF_DRIFT = 20_000;
    /** The frame that aims at a window may have to wait for the channel, at each hop. */
    private static final long EARLY_US = 4_000;

    private static final long EARLY_A_HOP_US = 6_000;

    /** No frame waits longer for the channel. A cell that is joining comes close. */
    private static final long LONGEST_QUEUE_US = 260_000;

    private static final int DOUBT_SHRINKS_BY = 8;

    private static final int USUAL_TRIES = 4;

    /** Windows that come more often, or whose tries would take more of their period, would keep everything else off the channel. */
    private static final long LONG_PERIOD_US = 2_000_000;

    private static final int AIMS_A_LONG_PERIOD = 10;

    /** A rule has two windows to meet each of its devices, and may have hundreds. */
    private static final double WINDOW_MISS = 0.000_1;

    static final int ATTEND_FOR_MS = 12_000;
    private static final int LONGEST_ATTEND_MS = 60_000;
    private static final int RENEWAL_SLOTS = 10;

    /** Enough for a round, and too little to put a renewal off. */
    private static final long LEAST_PROMISED_US = 5_000_000;

    /** From a pong until the prepare that it brings about has crossed a far path. */
    private static final long PREPARE_FOLLOWS_US = 100_000;

    private static final int ATTEND_LISTEN_MS = 8;
    private static final int ATTEND_LISTEN_A_HOP_MS = 6;

    private static final long SCRAMBLE = 0x9E3779B97F4A7C15L;

    /** A frame searches for a few devices only, so after a restart the last of a cell's may wait long for their turn. */
    private static final long SEARCH_STEADILY_US = 60_000_000;

    /** Of the channel's time, since it lasts a whole period. */
    private static final int SWEEP_TAKES_ONE_IN = 3;

    private static final int SWEEP_EVERY_PERIODS = 8;
    private static final int SWEEP_OFTEN_EVERY_PERIODS = 3;
    private static final int SWEEP_OFTEN_FOR_PERIODS = 16;

    private final long periodUs;
    private final PathEstimate path;
    final AttendPace pace = new AttendPace();
    private int toldPeriodMs = AttendPace.BUSY_PERIOD_MS;
    private int attendPeriodMs = AttendPace.BUSY_PERIOD_MS;
    private boolean known;
    /** How much earlier than it seems the window may open. */
    private long doubtUs;

    private long windowUs;
    private long learntUs;
    private long learntLinkUs;
    /** Its attention ends between these two times, which an answer makes one. */
    private long surelyUntilUs = Long.MIN_VALUE / 2;

    private long attentiveUntilUs = Long.MIN_VALUE / 2;

    ListenWindows(long periodUs, PathEstimate path) {
        this.path = path;
        this.periodUs = Math.max(US_A_MS, periodUs);
    }

    /** Whether a scheduled window holds only a few full frames, or none. */
    public boolean areShort() {
        return periodUs < LONG_PERIOD_US;
    }

    public boolean isPhaseKnown() {
        return known;
    }

    /** How long it listens at a time while attentive. A try over a long path takes longer, and fails more often. */
    private int attendListenMs() {
        return (int) (ATTEND_LISTEN_MS + ATTEND_LISTEN_A_HOP_MS * path.hops());
    }

    Downlink.Attend attend(int address, int forMs, boolean forSafety, long nowUs) {
        toldPeriodMs = pace.periodMs(forSafety, nowUs);
        int lastsMs = isDeepSleeper() ? LONGEST_ATTEND_MS : Math.max(forMs, ATTEND_FOR_MS + reserveMs(toldPeriodMs));
        if (isDeepSleeper() && surelyUntilUs > nowUs) {
            // It may hear this though no answer comes. Any other device is found sooner in its next window.
            attentiveUntilUs = Math.max(attentiveUntilUs, nowUs + lastsMs * US_A_MS);
        }
        return new Downlink.Attend(address, lastsMs, toldPeriodMs, attendListenMs(), forSafety);
    }

    /**
     * How long it can be counted on to stay attentive. The rest is kept for renewing that, which takes as many slots at a slow pace
     * as at a quick one. A device that lapses is out of reach for a whole period.
     */
    long promisedUs(long nowUs) {
        long leftUs = Math.max(0, surelyUntilUs - nowUs);
        return Math.max(leftUs - reserveMs(attendPeriodMs) * US_A_MS, Math.min(leftUs, LEAST_PROMISED_US));
    }

    /**
     * When a round should begin for a device that has just been met. At the slow pace its next slot is a whole deadline away, so
     * a round that began at once would end just before its vote.
     */
    long roundBeginsUs(long nowUs) {
        long listensUs = nextUs(nowUs + PREPARE_FOLLOWS_US, nowUs);
        return Math.max(nowUs, listensUs - PREPARE_FOLLOWS_US - AttendPace.CALM_PERIOD_MS * US_A_MS);
    }

    private int reserveMs(int periodMs) {
        int ofSlowPaceMs = RENEWAL_SLOTS * Math.max(0, periodMs - AttendPace.CALM_PERIOD_MS);
        return Math.max(ofSlowPaceMs, isDeepSleeper() ? LONGEST_ATTEND_MS / 3 : 0);
    }

    /** Its next window may be further off than it can be made to attend. */
    private boolean isDeepSleeper() {
        return periodUs > LONGEST_ATTEND_MS * US_A_MS;
    }

    /** A prepare has gone to it. A deep sleeper's partners have waited too long for its slow pace to cost them round after round. */
    void asked() {
        if (isDeepSleeper()) {
            pace.used();
        }
    }

    /** Whether it listens more rarely than its use deserves. */
    public boolean isTooSlow(long nowUs) {
        return attendPeriodMs > pace.periodMs(false, nowUs);
    }

    void endAttention() {
        surelyUntilUs = Long.MIN_VALUE / 2;
        attentiveUntilUs = Long.MIN_VALUE / 2;
    }

    /** At the most. */
    public long attentiveForUs(long nowUs) {
        return Math.max(0, attentiveUntilUs - nowUs);
    }

    /** Whether a frame now would aim at a scheduled window, and a miss would cost a long period. */
    public boolean isOnlyChance(long nowUs) {
        long aimUs = periodUs / WINDOWS_A_PERIOD + slackUs(nowUs);
        return known
                && attentiveForUs(nowUs) == 0
                && intoUs(nowUs) < aimUs
                && periodUs >= Math.max(LONG_PERIOD_US, AIMS_A_LONG_PERIOD * aimUs);
    }

    /** Frames this far apart give each window a few tries. */
    public long spacingUs(long nowUs) {
        return jittered(listensUs(nowUs) / USUAL_TRIES, nowUs);
    }

    /** Frames this far apart give a window as many tries as the path's loss needs, or as fit. */
    public long closeSpacingUs(long nowUs) {
        long leastUs = path.crossingUs() * (known ? 1 : SWEEP_TAKES_ONE_IN);
        double tries = StrictMath.log(WINDOW_MISS) / StrictMath.log1p(-path.worstDelivery());
        long neededUs = Math.max((long) (listensUs(nowUs) / tries), leastUs);
        return jittered(Math.min(neededUs, listensUs(nowUs) / USUAL_TRIES), nowUs);
    }

    private long listensUs(long nowUs) {
        return attentiveForUs(nowUs) > 0 ? attendListenMs() * US_A_MS : periodUs / WINDOWS_A_PERIOD;
    }

    /** Tries in perfect step could straddle a window in the same way every time. */
    private static long jittered(long meanUs, long nowUs) {
        return meanUs / 2 + Math.floorMod(Long.hashCode(nowUs * SCRAMBLE), meanUs + 1);
    }

    /**
     * The earliest time, from now, at which a frame may find the device listening. While its phase is unknown that is
     * any time. It may also have restarted with another phase, or its report of the phase have come late, so a long search sweeps a whole period now and then.
     */
    long nextUs(long nowUs, long soughtSinceUs) {
        long periods = (nowUs - soughtSinceUs) / periodUs;
        long mostStaggerUs = 2 * periodUs / WINDOWS_A_PERIOD;
        // A sweep may have begun late by its stagger, which is room for a whole window.
        if (sweeps(periods) || sweeps((nowUs - soughtSinceUs - mostStaggerUs) / periodUs)) {
            return nowUs;
        }
        long staggerUs = Math.floorMod(Long.hashCode(periods * SCRAMBLE), mostStaggerUs);
        long nextPeriodUs = soughtSinceUs + (periods + 1) * periodUs + staggerUs;
        if (!known) {
            return nextPeriodUs;
        }
        long intoUs = intoUs(nowUs);
        long slackUs = slackUs(nowUs);
        if (intoUs < periodUs / WINDOWS_A_PERIOD + slackUs) {
            return nowUs;
        }
        long waitUs = periodUs - intoUs;
        if (attentiveForUs(nowUs) > 0) {
            long intoSlotUs = intoUs % (attendPeriodMs * US_A_MS);
            if (intoSlotUs < attendListenMs() * US_A_MS + slackUs - path.crossingUs()) {
                return nowUs;
            }
            waitUs = Math.min(waitUs, attendPeriodMs * US_A_MS - intoSlotUs);
        }
        // A sweep must cover its whole period, also the part before the window that it doubts.
        return sweeps(periods + 1) ? Math.min(nowUs + waitUs, nextPeriodUs) : nowUs + waitUs;
    }

    /** How long ago the tries for the newest scheduled window should have begun. */
    private long intoUs(long nowUs) {
        return Math.floorMod(nowUs - windowUs + earlyUs() + driftUs(nowUs), periodUs);
    }

    /** How much longer than a window its tries go on. */
    private long slackUs(long nowUs) {
        return earlyUs() + 2 * driftUs(nowUs);
    }

    private long earlyUs() {
        return EARLY_US + (path.hops() - 1) * EARLY_A_HOP_US + Math.max(doubtUs, path.queuesUs()) + linkUs();
    }

    /** A slow link delays the report of a window and the frames for it, in unknown shares. */
    private long linkUs() {
        return Math.max(learntLinkUs, path.linkUs());
    }

    /** The share of the tries for a window that a slow link leaves inside it. */
    public double shareInTime(long nowUs) {
        return (double) listensUs(nowUs) / (double) (listensUs(nowUs) + linkUs());
    }

    /** The two clocks part from the moment of the device's last word, whichever window that named. */
    private long driftUs(long atUs) {
        return Math.abs(atUs - learntUs) / US_FOR_ONE_OF_DRIFT;
    }

    private boolean sweeps(long periods) {
        int everyPeriods = periods < SWEEP_OFTEN_FOR_PERIODS ? SWEEP_OFTEN_EVERY_PERIODS : SWEEP_EVERY_PERIODS;
        return periods % everyPeriods == 2 || (!known && (periods < 2 || periods * periodUs < SEARCH_STEADILY_US));
    }

    /**
     * Waiting for the channel only ever makes the window seem late, so of two reports that agree the earlier is kept.
     *
     * @param isPrompt the report is unlikely to have waited as long as a request to join does
     * @param unreadUs how long it may have lain while the gateway stood still
     */
    void learn(long saidUs, int windowInMs, int attentiveMs, boolean isPrompt, long unreadUs) {
        long seemsUs = saidUs + windowInMs * US_A_MS;
        long laterUs = Math.floorMod(seemsUs - windowUs + periodUs / 2, periodUs) - periodUs / 2;
        long driftUs = driftUs(saidUs);
        boolean agrees = known && Math.abs(laterUs) <= LONGEST_QUEUE_US + driftUs + (laterUs > 0 ? unreadUs : 0);
        windowUs = agrees ? seemsUs - Math.max(0, laterUs - driftUs) : seemsUs;
        doubtUs = !agrees ? LONGEST_QUEUE_US : isPrompt && unreadUs == 0 ? doubtUs / DOUBT_SHRINKS_BY : doubtUs;
        known = true;
        learntUs = saidUs;
        learntLinkUs = path.linkUs();
        pace.extended(Math.max(0, saidUs + attentiveMs * US_A_MS - Math.max(saidUs, surelyUntilUs)), saidUs);
        attendPeriodMs = toldPeriodMs;
        attentiveUntilUs = saidUs + attentiveMs * US_A_MS;
        surelyUntilUs = attentiveUntilUs;
    }

    /** For a device that can be called if a window is missed, so that frames need not go early. */
    void trust() {
        doubtUs = 0;
    }

    /** It has fallen silent. A sweep would take longer to find a deep sleeper than its attention lasts. */
    void doubt(long nowUs) {
        if (attentiveForUs(nowUs) == 0 || !isDeepSleeper()) {
            forget();
        }
    }

    void forget() {
        known = false;
        endAttention();
    }
}
