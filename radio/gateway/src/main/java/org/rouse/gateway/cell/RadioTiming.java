package org.rouse.gateway.cell;

import java.util.Arrays;

/** How long this radio's frames and calls take, learnt from the gateway's own, as the radio timed them. */
public final class RadioTiming {
    /** What the protocol asks of a device: to listen this soon after a wake call, and to log a lock this fast. */
    public static final long WAKING_US = 2_000;

    public static final long WRITING_US = 1_000;

    /** What each further address adds to a wake call. */
    public static final long ADDRESS_US = 2_000;

    /** At IEEE 802.15.4's 250 kbit/s. */
    private static final long BYTE_US = 32;

    private static final int FRAMES_KEPT = 64;
    private static final int JUDGED_EVERY = 16;

    /** A frame that took this much longer than the quickest has queued, and says nothing of the radio. */
    private static final long QUEUED_US = 2_500;

    /** Times this close together differ by the radio's own delays. Random backoff spreads them twice as far. */
    private static final double STEADY_US = 300;

    private static final long USUAL_CALL_US = 14_000;

    /** From the gateway to its radio and back, on a machine that keeps up. Each time here includes it. */
    private static final long HANDOVER_US = 200;

    /** A channel that hands out turns can look contended for a moment while it is full. */
    private static final double SURELY_CONTENDED = 0.75;

    private static final double DEEP_HOPS = 4;

    private static final double WIDEST_SPREAD = 4;
    private static final double JAMMED_AT_ONE_IN = 4;
    private static final int ARRIVALS_KEPT = 32;

    private final LinkToRadio link = new LinkToRadio();
    private final HopLoss recentLoss = new HopLoss(300);
    private final long[] tookUs = new long[FRAMES_KEPT];
    private int frames;
    private long emptyHopUs = 2_400;
    private double contention;
    private double seemingContention;
    private boolean collides;
    private int paths;
    private long hopsSum;
    private long hopsSquaredSum;
    private double framesAnArrival = 1;
    private long lateUs;
    private long queueUs;
    private long callUs = USUAL_CALL_US;

    public LinkToRadio link() {
        return link;
    }

    /** How long a frame takes the data channel for each hop. */
    public long hopUs(int payloadBytes) {
        return emptyHopUs + BYTE_US * payloadBytes;
    }

    /** How long a wake call of one address takes. */
    public long callUs() {
        return callUs;
    }

    /** How much longer than the tuning's times allow for. */
    public long slowerCallUs() {
        return Math.max(0, callUs - USUAL_CALL_US - WRITING_US);
    }

    /**
     * From 0 for a channel that hands out turns to 1 for one that senders back off from at random. On such a channel,
     * frames that are ready together collide.
     */
    public double contention() {
        return contention;
    }

    /**
     * How far apart frames should be kept, in crossings of their paths. It is zero where nothing collides, and rises past one as
     * more is lost than bad hops explain. Senders that cannot sense each other show in no other way.
     */
    public double spread() {
        double excess = Math.max(1, recentLoss.share() / (1.1 * HopLoss.WORST));
        return contention * Math.min(excess * excess, WIDEST_SPREAD);
    }

    /** The same for devices' answers. Senders that sense each other mostly keep apart by themselves, so it begins at a half. */
    public double answerSpread() {
        return spread() * Math.min(1, spread() / 2);
    }

    /**
     * How much longer a crowd's votes take than with quick calls and no collisions, in steps of a half. Far crowds were
     * measured to take 80% longer where frames collide, and 65% longer with calls of 50 ms.
     */
    int crowdSlowerPercent() {
        double colliding = contention > SURELY_CONTENDED ? 0.8 * spread() : 0;
        return 50 * (int) Math.round(2 * Math.max(colliding, (double) slowerCallUs() / 55_000));
    }

    /**
     * How many times more slowly answers should be drawn. It is 1 until collisions lose nearly every frame. Each lost answer is
     * asked for again, so from there on the cell would only get worse.
     */
    public double jam() {
        double excess = framesAnArrival / JAMMED_AT_ONE_IN;
        return contention > SURELY_CONTENDED ? Math.max(1, Math.min(excess * excess, 2 * WIDEST_SPREAD)) : 1;
    }

    /** Whether frames collide, and the channel's time goes mostly to paths of four hops or more. */
    public boolean isFragile() {
        return collides && hopsSum > 0 && (double) hopsSquaredSum >= DEEP_HOPS * (double) hopsSum;
    }

    public double meanHops() {
        return (double) hopsSum / Math.max(1, paths);
    }

    /** A device's path has this many hops now. It had none before it was first heard. */
    void pathChanged(int formerHops, int hops) {
        paths += formerHops == 0 ? 1 : 0;
        hopsSum += hops - formerHops;
        hopsSquaredSum += (long) hops * hops - (long) formerHops * formerHops;
    }

    void arrivedOneIn(long frames) {
        framesAnArrival += ((double) frames - framesAnArrival) / ARRIVALS_KEPT;
    }

    void heard(int hops, long lostBefore) {
        recentLoss.heard(hops, lostBefore);
    }

    /** How much longer than usual a hop may take on an empty channel. */
    public long jitterUs() {
        return (long) (contention * emptyHopUs / 2);
    }

    /** How long the latest frame and its report were held up between gateway and radio, which says nothing of the channel. */
    public long lateUs() {
        return lateUs;
    }

    /** How long the gateway's last frames waited for each hop. */
    public long queueUs() {
        return queueUs;
    }

    public void frameWaited(long us) {
        queueUs = Math.max(us, (queueUs + us) / 2);
    }

    void frameReported(long handoverUs) {
        lateUs = Math.max(0, handoverUs - HANDOVER_US);
    }

    /** A frame that followed none of the gateway's own has had its first hop. */
    void frameTook(long us, int payloadBytes) {
        tookUs[frames++ % FRAMES_KEPT] = us + HANDOVER_US - BYTE_US * payloadBytes;
        if (frames % JUDGED_EVERY != 0) {
            return;
        }
        long[] sorted = Arrays.copyOf(tookUs, Math.min(frames, FRAMES_KEPT));
        Arrays.sort(sorted);
        int count = (int) Arrays.stream(sorted)
                .filter(took -> took < sorted[0] + QUEUED_US)
                .count();
        frames = frames == 2 * FRAMES_KEPT ? FRAMES_KEPT : frames;
        // On a channel that is always busy even the quickest have queued.
        if (3 * count >= sorted.length && sorted[0] < 2 * emptyHopUs) {
            emptyHopUs = sorted[count / 2];
            double spread = (double) (sorted[2 * count / 5] - sorted[count / 20]) / STEADY_US - 1;
            seemingContention += (Math.max(0, Math.min(1, spread)) - seemingContention) / 3;
            collides = seemingContention > (collides ? 1 - SURELY_CONTENDED : SURELY_CONTENDED);
            contention = collides ? seemingContention : 0;
        }
    }

    void callTook(long us) {
        callUs += (Math.min(us + HANDOVER_US, 2 * callUs) - callUs) / 4;
    }
}
