package org.rouse.messages;

import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.RadioPath;

/**
 * How long one cell's channel needs to carry the votes of some devices. The least time counts only the shortest frames
 * there are, and so holds for any protocol. The likely time adds this protocol's calls and repeats.
 */
public final class VotingTime {
    /** How old a sensor's vote may be when its commit is proposed. The promise of two seconds leaves the rest for the log. */
    public static final long OLDEST_VOTE_US = 1_900_000;

    /** The age of a vote that no running clock has timed. It is the greatest, so that whoever compares ages takes the safe side. */
    public static final int UNKNOWN_AGE_MS = Integer.MAX_VALUE;

    /** Fewer devices fill no channel. If they are slow, it is because one of them hardly answers. */
    public static final int FEWEST_TO_FILL = 16;

    /** How much longer than likely a bad round takes. See journal/decisions/radio/refusing-wide-rules.md. */
    private static final double BAD_ROUND = 1.25;

    private static final double HOP_US = 2_200;
    private static final double LIKELY_FRAMES_A_VOTE = 1.45;

    /** From one try at a device that has not answered to the next. */
    private static final double TRY_US = 50_000;

    /** A path that has lost everything so far is a matter of silence, not of time. */
    private static final int MOST_LOSS_PERCENT = 60;

    private static final int MOST_SLOWER_PERCENT = 400;

    /** The first of many votes ages while the unluckiest device takes this many times its usual tries. */
    private static final double SLOWEST_OF_MANY = 2.5;

    private final String cell;
    private final Tally all = new Tally();
    private final Tally sensors = new Tally();
    private double slowestUs;

    private static final class Tally {
        int devices;
        double leastUs;
        long likelyUs;

        void add(double ownLeastUs, long ownLikelyUs) {
            devices++;
            leastUs += ownLeastUs;
            likelyUs += ownLikelyUs;
        }
    }

    public VotingTime(String cell) {
        this.cell = cell;
    }

    /** The channel time that one vote over this path is likely to take. A path that is not known yet counts as the best. */
    public static long likelyUs(RadioPath path) {
        return (long) (hops(path) * HOP_US * LIKELY_FRAMES_A_VOTE / arrival(path, hops(path)));
    }

    /** {@code sensor} is whether the vote vouches for a reading, and so grows stale. */
    public void add(RadioPath path, boolean sensor) {
        double arrival = arrival(path, hops(path));
        double leastUs = 0;
        for (int hop = 0; hop < hops(path); hop++) {
            leastUs += HOP_US * arrival(path, hop) / arrival;
        }
        long likelyUs =
                likelyUs(path) * (100 + Math.max(0, Math.min(path.getSlowerPercent(), MOST_SLOWER_PERCENT))) / 100;
        all.add(leastUs, likelyUs);
        if (sensor) {
            sensors.add(leastUs, likelyUs);
        }
        slowestUs = Math.max(slowestUs, TRY_US / (arrival * arrival));
    }

    public long likelyUs() {
        return (long) (all.likelyUs + slowestUs);
    }

    public String cell() {
        return cell;
    }

    public int sensors() {
        return sensors.devices;
    }

    /** What to say once the sensors' votes have all come, but never close enough together. */
    public String whyStale() {
        return whyStale("too long");
    }

    /** Why no protocol could gather these votes in that time, and what to do; or null. */
    public @Nullable String whyImpossible(long withinUs) {
        return why("at least", all.leastUs, sensors.leastUs, withinUs);
    }

    /** Why they are unlikely to be gathered in that time, and what to do; or null. */
    public @Nullable String whyUnlikely(long withinUs) {
        return why("about", all.likelyUs + slowestUs, sensors.likelyUs + SLOWEST_OF_MANY * slowestUs, withinUs);
    }

    /** Why a round of so many would run out of that time too often to be relied on, and what to do; or null. */
    public @Nullable String whyUnreliable(long withinUs) {
        return all.devices < FEWEST_TO_FILL
                ? null
                : why(
                        "up to",
                        BAD_ROUND * (all.likelyUs + slowestUs),
                        BAD_ROUND * (sensors.likelyUs + SLOWEST_OF_MANY * slowestUs),
                        withinUs);
    }

    /** Whether the channel has the time for these votes, so that they fit it if no device is unlucky. */
    public boolean nearlyFits(long withinUs) {
        return all.likelyUs <= withinUs && sensors.likelyUs <= OLDEST_VOTE_US;
    }

    private @Nullable String why(String surety, double allUs, double sensorsUs, long withinUs) {
        if (sensors.devices > 1 && sensorsUs > OLDEST_VOTE_US) {
            return whyStale(surety + " " + seconds(sensorsUs));
        }
        if (allUs > withinUs) {
            return "the votes of " + all.devices + (all.devices == 1 ? " device" : " devices") + " in the cell " + cell
                    + " take " + surety + " " + seconds(allUs) + ", and the deadline leaves "
                    + seconds((double) withinUs)
                    + "; lengthen the deadline, split the transaction, or add a gateway nearer to them";
        }
        return null;
    }

    private String whyStale(String time) {
        return "the votes of " + sensors.devices + " sensors in the cell " + cell + " take " + time
                + ", and none may be over " + seconds(OLDEST_VOTE_US)
                + " old at the commit; read fewer in one transaction, or give some of them another gateway";
    }

    private static int hops(RadioPath path) {
        return Math.max(1, Math.min(path.getHops(), Byte.MAX_VALUE));
    }

    private static double arrival(RadioPath path, int hops) {
        return Math.pow(1 - Math.max(0, Math.min(path.getLossPercent(), MOST_LOSS_PERCENT)) / 100.0, hops);
    }

    private static String seconds(double us) {
        return String.format(Locale.ROOT, "%.1f s", us / 1e6);
    }
}
