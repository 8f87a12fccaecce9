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
    private static final long STARVED_US = 10_000;

    private static final long LAGGING_US = STARVED_US / 2;
    private static final double FULL_SHARE = 0.6;

    private final Loop loop;
    private final Runnable starvedNow;
    private final ArrayDeque<Sample> newestFirst = new ArrayDeque<>();
    private volatile LeadingFitness.Processor state = LeadingFitness.Processor.PROMPT;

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
    LeadingFitness.Processor state() {
        return state;
    }

    /** A timer may go before the queue, so a probe goes through that. One that has yet to get through counts already. */
    private void schedule() {
        long dueUs = loop.nowUs() + SAMPLE_EVERY_US;
        loop.after(SAMPLE_EVERY_US, () -> {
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
            return;
        }
        Sample oldest = newestFirst.removeLast();
        boolean full = sample.processorUs - oldest.processorUs > FULL_SHARE * (sample.atUs - oldest.atUs);
        boolean wasStarved = state == LeadingFitness.Processor.STARVED;
        if (!full && late(SAMPLES, STARVED_US) > SAMPLES / 2) {
            state = LeadingFitness.Processor.STARVED;
            if (!wasStarved) {
                starvedNow.run();
            }
        } else {
            state = late(LATEST_SAMPLES, LAGGING_US) >= LATEST_SAMPLES / 2
                    ? LeadingFitness.Processor.LAGGING
                    : LeadingFitness.Processor.PROMPT;
        }
    }

    private long late(int samples, long byUs) {
        return newestFirst.stream()
                .limit(samples)
                .filter(sample -> sample.waitedUs > byUs)
                .count();
    }
}
