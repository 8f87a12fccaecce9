package org.rouse.shard.leading;

import org.rouse.platform.Loop;

/**
 * Decides when the leader next goes through its duties. After any event that is soon, and then ever more rarely, so a wait that
 * began with an event is noticed at most half as long again after it. A duty that needs better asks for it, at each tick anew.
 */
public final class Ticker {
    private static final long BRISK_US = 50_000;
    private static final long ECONOMICAL_US = 200_000;

    /** Certificates, disks and the silence of devices change with no event. */
    private static final long LONGEST_US = 10_000_000;

    /** Rare ticks fall on round times, so that one wake serves many shards. */
    private static final long ROUND_US = 250_000;

    private final LeaderContext context;
    private Runnable duties = () -> {};
    private Loop.Timer timer = () -> {};
    private long stirredUs;
    private long dueUs = Long.MIN_VALUE;
    private long briskUs = BRISK_US;
    private boolean ticking;

    Ticker(LeaderContext context) {
        this.context = context;
        stirredUs = context.steadyUs();
    }

    /** The first tick is at once. */
    public void start(Runnable work) {
        duties = work;
        tick();
    }

    /** A leader that is short of processor time goes through its duties less often. */
    void economise(boolean does) {
        briskUs = does ? ECONOMICAL_US : BRISK_US;
    }

    /** Something has happened that may give any duty work. */
    public void stir() {
        long nowUs = context.steadyUs();
        stirredUs = nowUs;
        if (dueUs > nowUs + briskUs) {
            context.suspendDetector().look();
            context.log().latestVersion();
            within(briskUs);
        }
    }

    /** Asks for the next tick within this time, or as soon as ticks ever come. */
    public void within(long us) {
        long atUs = context.steadyUs() + Math.max(briskUs, Math.min(LONGEST_US, us));
        if (atUs < dueUs) {
            dueUs = atUs;
            if (!ticking) {
                arm();
            }
        }
    }

    /** For a duty with work under way, whose time must also outlast a power cut. */
    public void briskIf(boolean hasWork) {
        if (hasWork) {
            within(briskUs);
            context.log().keepTimeUntil(context.steadyUs() + briskUs);
        }
    }

    private void tick() {
        ticking = true;
        dueUs = Long.MAX_VALUE;
        context.leaderLag().tickBegins();
        duties.run();
        long restUs = Math.min(LONGEST_US, (context.steadyUs() - stirredUs) / 2);
        within(
                restUs < 2 * ROUND_US
                        ? restUs
                        : restUs - Math.floorMod(context.loop().nowUs() + restUs, ROUND_US));
        dueUs = Math.max(dueUs, context.steadyUs() + briskUs);
        ticking = false;
        arm();
    }

    private void arm() {
        long inUs = dueUs - context.steadyUs();
        context.leaderLag().expectTick(context.loop().longestPollUs(inUs));
        timer.cancel();
        // A timer goes ahead of the messages that wait, and the tick must not take those for silence.
        timer = context.loop()
                .poll(inUs, () -> context.loop().execute(() -> context.agenda().runQuietly(this::tick)));
    }
}
