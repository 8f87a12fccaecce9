package org.rouse.coordinator.peers;

import java.util.ArrayDeque;
import org.rouse.platform.Loop;

/**
 * Tells whether one loop is starved: its tasks wait long although its thread is often without a processor. A loop that is
 * merely full of its own work is not, since it would be as full on another node. Nor does one long task count, because most
 * of the samples must be late.
 */
final class LoopWatch {
    private static final long SAMPLE_EVERY_US = 50_000;
    private static final int SAMPLES = 14;
    private static final int LATEST_SAMPLES = 4;

    static final long SPAN_US = SAMPLES * SAMPLE_EVERY_US;

    /** A firing waits on a loop about eight times, so this much at each doubles the usual wait. */
    private static final long SHORT_US = 10_000;

    /** A machine that others share is short for a moment now and then, and a hand-over would cost more than that does. */
    private static final long SHORT_FOR_US = 5_000_000;

    /** This much soon makes firings late. */
    static final long STARVED_US = 25_000;

    private static final long LAGGING_US = SHORT_US / 2;
    /** Samples this late are few, and the others would hold an election before there were enough of them. */
    private static final long STALLING_US = 100_000;

    private static final double FULL_SHARE = 0.6;

    private final Loop loop;
    private final Runnable starvedNow;
    private final ArrayDeque<Sample> newestFirst = new ArrayDeque<>();
    private volatile LeaderEligibility.Processor state = LeaderEligibility.Processor.PROMPT;
    private volatile long usualWaitUs;
    private volatile long meanWaitUs;

    private volatile boolean stalling;
    private long notShortUs;
    private boolean probing;
    private long probedUs;
    private long probeTookUs;

    private record Sample(long atUs, long processorUs, long waitedUs) {}

    LoopWatch(Loop loop, Runnable starvedNow) {
        this.loop = loop;
        this.starvedNow = starvedNow;
    }

    void start() {
        loop.execute(this::schedule);
    }

    /** Any thread may ask. */
    LeaderEligibility.Processor state() {
        return state;
    }

    /** Whether half of the latest samples were very late. Any thread may ask. */
    boolean isStalling() {
        return stalling;
    }

    /** How long most tasks waited when it was last short. Any thread may ask. */
    long usualWaitUs() {
        return usualWaitUs;
    }

    /** Over all the samples. Any thread may ask. */
    long meanWaitUs() {
        return meanWaitUs;
    }

    /** A timer may go before the queue, so a probe goes through that. One that has yet to get through counts already. */
    private void schedule() {
        // On round times, so that one wake of an idle node serves all its watches.
        long delayUs = SAMPLE_EVERY_US - Math.floorMod(loop.nowUs(), SAMPLE_EVERY_US);
        long dueUs = loop.nowUs() + delayUs;
        loop.after(delayUs, () -> {
            schedule();
            long nowUs = loop.nowUs();
            long queuedUs = Math.max(probeTookUs, probing ? nowUs - probedUs : 0);
            note(new Sample(nowUs, loop.processorUs(), Math.max(nowUs - dueUs, queuedUs)));
            if (!probing) {
                probing = true;
                probedUs = nowUs;
                loop.execute(() -> {
                    probing = false;
                    probeTookUs = loop.nowUs() - nowUs;
                });
            }
        });
    }

    private void note(Sample sample) {
        newestFirst.addFirst(sample);
        if (newestFirst.size() <= SAMPLES) {
            notShortUs = sample.atUs;
            return;
        }
        Sample oldest = newestFirst.removeLast();
        long waitedUs = 0;
        for (Sample each : newestFirst) {
            waitedUs += Math.min(each.waitedUs, STARVED_US);
        }
        meanWaitUs = waitedUs / SAMPLES;
        boolean full = sample.processorUs - oldest.processorUs > FULL_SHARE * (sample.atUs - oldest.atUs);
        boolean wasStalling = stalling;
        stalling = late(LATEST_SAMPLES, STALLING_US) >= LATEST_SAMPLES / 2 && !full;
        if (stalling && !wasStalling) {
            starvedNow.run();
        }
        boolean wasStarved = state == LeaderEligibility.Processor.STARVED;
        if (!full && late(SAMPLES, SHORT_US) > SAMPLES / 2) {
            boolean starved = late(SAMPLES, STARVED_US) > SAMPLES / 2 || sample.atUs - notShortUs >= SHORT_FOR_US;
            usualWaitUs =
                    newestFirst.stream().mapToLong(Sample::waitedUs).sorted().toArray()[SAMPLES / 2];
            state = starved ? LeaderEligibility.Processor.STARVED : LeaderEligibility.Processor.SHORT;
            if (starved && !wasStarved) {
                starvedNow.run();
            }
        } else {
            notShortUs = sample.atUs;
            state = late(LATEST_SAMPLES, LAGGING_US) >= LATEST_SAMPLES / 2
                    ? LeaderEligibility.Processor.LAGGING
                    : LeaderEligibility.Processor.PROMPT;
        }
    }

    private long late(int samples, long byUs) {
        int seen = 0;
        int late = 0;
        for (Sample sample : newestFirst) {
            late += seen++ < samples && sample.waitedUs > byUs ? 1 : 0;
        }
        return late;
    }
}
