package org.rouse.gateway.scheduler;

import java.util.List;
import org.rouse.gateway.cell.Air;
import org.rouse.gateway.cell.PathEstimate;
import org.rouse.gateway.cell.RadioTiming;

/**
 * What the scheduler believes of the data channel, and the tuning that follows. The gateway cannot see the channel's
 * queue, so it adds up the frames that it has sent and the answers that they should draw, and corrects itself by how long
 * its own frames wait.
 */
final class Channel {
    /** A frame that waited less than this found the channel empty. */
    private static final long NO_WAIT_US = 700;

    /** After a frame that waited longer than this, a missing answer says nothing of its device. */
    private static final long CONGESTED_US = 60_000;

    /** A relay's backoff may be this much longer than its mean. */
    private static final double SLOW_HOPS = 1.25;

    /** Spare copies yield to no more votes than this. */
    private static final double MOST_AWAITED_US = 100_000;

    /** The backoffs of a whole path vary less than those of one hop. */
    private static final double SLOW_PATHS = 1.1;

    /** Where all paths are long, needless repeats fill the rest of a busy channel, so it counts as this much fuller. */
    private static final double FAR_LOAD = 0.2;

    /** The same for briefs, which must be thrifty before a rush, since they are slow to change in one. */
    private static final double FAR_PRESSURE = 1.5;

    /** Paths longer than this lose so much that they need their copies. */
    private static final double DEEP_HOPS = 3.5;

    /** So many answers are gathered sooner in turns. The last half of them are gathered sooner by pressing each. */
    private static final int RUSH_ANSWERS = 18;

    /** An answer's turn is this much longer than the airtime that it is expected to take. */
    private static final double TURN_MARGIN = 1.25;

    final BurstDetector burstDetector = new BurstDetector();
    final Reservations reservations = new Reservations();
    final ReportRation reportRation = new ReportRation();
    private final Air air;
    private final Tuning tuning;
    private int step;
    private int usualStep;
    private double use;
    private double pressure;
    private boolean inBursts;
    private boolean backlogged;
    private boolean inRush;
    private int devicesAsked;
    private double votesAwaitedUs;
    private boolean farVotesAwaited;

    private long clearUs;
    private long ownClearUs;
    private long congestedUntilUs;

    Channel(Air air, Tuning tuning) {
        this.air = air;
        this.tuning = tuning;
    }

    /** At the start of each plan. */
    void review(int devicesWaiting, long nowUs) {
        reservations.forgetPast(nowUs);
        backlogged = devicesWaiting > 2 * Contact.WIDE;
        // The values for a full channel rest on its queue, and do not suit one whose frames collide.
        double most = timing().contention() > 0 ? Tuning.CROWDED_LOAD : Double.MAX_VALUE;
        use = air.use();
        double load = Math.min(use, most);
        double farness = (timing().contention() > 0 || timing().meanHops() > DEEP_HOPS)
                ? 0
                : Math.max(0, Math.min(1, timing().meanHops() - 2));

        pressure = load * (1 + FAR_PRESSURE * farness);
        // Collisions come in runs too, and the copies that help against bursts make them worse.
        inBursts = burstDetector.areLikely() && timing().contention() == 0;
        step = Tuning.step(load * (1 + FAR_LOAD * farness), inBursts);
        usualStep = Tuning.step(pressure, inBursts);
    }

    Tuning.Values knobs(int hops) {
        return isSwamped() ? tuning.swamped() : tuning.at(step, hops);
    }

    /** Whether it goes by its {@link Reservations}. */
    boolean isReserved() {
        return timing().isFragile() || (inRush && timing().contention() > 0);
    }

    /** How long to reserve for a frame over such a path. */
    long slotUs(int hops, int payloadBytes) {
        return (long) (SLOW_PATHS * hops * timing().hopUs(payloadBytes));
    }

    /** The share of an answer's slot that counts as taken. Frames on deep paths are too long to risk an overlap. */
    static double slotShare(PathEstimate path) {
        return path.hops() > DEEP_HOPS ? 1 : path.delivery();
    }

    /** How far apart reserved answers over such a path begin. */
    long turnUs(PathEstimate path) {
        return (long) ((double) slotUs(path.hops(), 0) * Math.min(1, TURN_MARGIN * slotShare(path)));
    }

    boolean isSwamped() {
        return backlogged || devicesAsked >= Contact.WIDE;
    }

    boolean isInBursts() {
        return inBursts;
    }

    /** For what outlasts a rush. */
    Tuning.Values usualKnobs(int hops) {
        return tuning.at(usualStep, hops);
    }

    RadioTiming timing() {
        return air.timing();
    }

    /** The load that briefs go by. */
    double pressure() {
        return pressure;
    }

    /** As of the start of the plan. */
    double load() {
        return use;
    }

    /** When all that is known to be on the channel should be over. */
    long clearUs() {
        return clearUs;
    }

    /** Where frames collide, the next one waits until the relays are done with the last. */
    long nextFrameUs() {
        return isReserved() ? Contact.LONG_AGO : ownClearUs;
    }

    /** Whether so many devices wait that none should expect its outcome soon. */
    boolean isBacklogged() {
        return backlogged;
    }

    /** The airtime that the votes which are being gathered will need. */
    double votesAwaitedUs() {
        return votesAwaitedUs;
    }

    int devicesAsked() {
        return devicesAsked;
    }

    void setAsked(List<Contact> asked, List<Contact> told) {
        devicesAsked = asked.size();
        int answers = 0;
        votesAwaitedUs = 0;
        farVotesAwaited = false;
        for (Contact contact : asked) {
            answers += contact.answerRequester.wantsVote() || contact.answerRequester.isOfCrowd() ? 1 : 0;
            if (contact.answerRequester.wantsVote()) {
                votesAwaitedUs += contact.answerUs() / contact.delivery();
                farVotesAwaited |= contact.hops() > 2;
            }
        }
        // The copies of a crowd's outcome would otherwise keep as far apart as the rush's losses suggest.
        for (Contact contact : told) {
            answers += contact.outcomeSender.isOfCrowd() ? 1 : 0;
        }
        inRush = answers >= (inRush ? RUSH_ANSWERS / 2 : RUSH_ANSWERS);
    }

    /** How much further apart the spare copies of an outcome go, so that votes can pass. */
    long yieldUs(Tuning.Values knobs) {
        return (farVotesAwaited ? knobs.us(TuningParameter.SPARE_YIELD_MS) : 0)
                + (long) (knobs.of(TuningParameter.SPARE_YIELD_SHARE) * Math.min(votesAwaitedUs, MOST_AWAITED_US));
    }

    /** Whether a missing answer says nothing of its device: the channel is full, or the gateway itself is behind. */
    boolean isCongested(long nowUs) {
        return nowUs < congestedUntilUs || lagUs() > 0;
    }

    /** Whether collisions lose more than bad hops explain. Then nobody is pressed, since each further try loses others. */
    boolean losesToCollisions() {
        return timing().spread() > 1 || timing().jam() > 1;
    }

    /** How long an answer that has come may wait to be read. */
    long lagUs() {
        return air.strain().lagUs();
    }

    /** The spacing that the device is to be told, for the sake of the channel or of the gateway's time, or zero. */
    long spacingUs(Contact contact) {
        return Math.max(contact.lacksSpacing ? reportRation.spacingUs() : 0, air.spacingUs(contact.peer));
    }

    /** A frame's first hop is over. Whatever it waited for has about as long again to go. */
    void sent(long nowUs, long waitedUs, long otherHopsUs) {
        long othersUs = Math.max(0, Math.max(clearUs - nowUs, waitedUs));
        long noWaitUs = NO_WAIT_US + timing().jitterUs();
        // In a jam, a frame of its own that left at once says nothing of senders that it cannot wait for.
        clearUs = nowUs
                + (waitedUs < noWaitUs && timing().jam() == 1 ? Math.min(othersUs, NO_WAIT_US) : othersUs)
                + otherHopsUs;
        ownClearUs = nowUs + (long) (otherHopsUs * timing().spread() * SLOW_HOPS);
        timing().frameWaited(waitedUs);
        if (waitedUs > CONGESTED_US) {
            congestedUntilUs = nowUs + 4 * waitedUs;
        }
    }

    /** Answers that take this long will join the queue then. */
    void expect(long atUs, double airtimeUs) {
        clearUs = Math.max(clearUs, atUs) + (long) airtimeUs;
    }

    /** Every answer that was waited for has come. */
    void answered(long nowUs) {
        clearUs = Math.min(clearUs, nowUs);
    }
}
