package org.rouse.proxy;

import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.rouse.platform.Loop;

/**
 * Keeps the samples of a gateway's equipment within what a shard takes of one cell, which drops the rest whoever's they are. Each
 * device can always have an equal share, and may use what the others leave. Readings for {@code safety} are shared out among themselves
 * in the same way, and the rest make up for them.
 */
final class SamplePacer {
    /** A shard takes 400, and some must be left for the radio. */
    private static final long SAMPLES_A_SECOND = 360;

    private static final long SAMPLE_US = 1_000_000 / SAMPLES_A_SECOND;

    /** Equipment reports once a second, so it has to be able to save up for longer. */
    private static final long AHEAD_US = 2_000_000;

    private final Loop loop;
    private final IntSupplier devices;
    private final Budget forSafety;
    private final Budget forTheRest;
    private final Budget forKeeping;

    // The time that readings for safety have taken from the rest, and have yet to take.
    private long takenUs;
    private long toTakeUs;
    private long lookedUs;

    SamplePacer(Loop loop, IntSupplier devices) {
        this.loop = loop;
        this.devices = devices;
        lookedUs = loop.nowUs();
        forSafety = new Budget(loop::nowUs);
        forTheRest = new Budget(this::timeOfTheRestUs);
        forKeeping = new Budget(loop::nowUs);
    }

    /** It never runs at less than a tenth of the pace, which the shard still has room for. */
    private long timeOfTheRestUs() {
        long nowUs = loop.nowUs();
        long paidUs = Math.min(toTakeUs, (nowUs - lookedUs) * 9 / 10);
        toTakeUs -= paidUs;
        takenUs += paidUs;
        lookedUs = nowUs;
        return nowUs - takenUs;
    }

    /** One device's. */
    final class Share {
        private final Budget.Part safety = forSafety.new Part();
        private final Budget.Part rest = forTheRest.new Part();
        private final Budget.Part keeping = forKeeping.new Part();

        /** Whether a sample may go now. One that {@code mustGo} always may, and is counted all the same. */
        boolean take(boolean mustGo) {
            return rest.take(mustGo);
        }

        /** The same for a reading that {@code safety} needs, or one that stands before it. */
        boolean takeForSafety() {
            if (!safety.take(false)) {
                return false;
            }
            timeOfTheRestUs();
            toTakeUs = Math.min(toTakeUs + SAMPLE_US, AHEAD_US);
            return true;
        }

        /** How many times {@link #take} would agree now. */
        long room() {
            return rest.room();
        }

        /** Whether a sample may be kept for a log that is away. Repeats use up the pace meanwhile, so this is counted apart. */
        boolean keep() {
            return keeping.take(false);
        }
    }

    private final class Budget {
        private final LongSupplier clockUs;
        private long allSpentUntilUs = Long.MIN_VALUE;

        Budget(LongSupplier clockUs) {
            this.clockUs = clockUs;
        }

        private final class Part {
            private long spentUntilUs = Long.MIN_VALUE;

            boolean take(boolean mustGo) {
                long nowUs = clockUs.getAsLong();
                long limitUs = nowUs + AHEAD_US;
                if (spentUntilUs < limitUs) {
                    spentUntilUs = Math.max(spentUntilUs, nowUs) + SAMPLE_US * devices.getAsInt();
                } else if (allSpentUntilUs >= limitUs && !mustGo) {
                    return false;
                }
                allSpentUntilUs = Math.min(Math.max(allSpentUntilUs, nowUs) + SAMPLE_US, limitUs + AHEAD_US);
                return true;
            }

            long room() {
                return Math.max(
                        room(spentUntilUs, SAMPLE_US * Math.max(1, devices.getAsInt())),
                        room(allSpentUntilUs, SAMPLE_US));
            }

            private long room(long untilUs, long eachUs) {
                long nowUs = clockUs.getAsLong();
                return Math.max(0, nowUs + AHEAD_US - Math.max(untilUs, nowUs) + eachUs - 1) / eachUs;
            }
        }
    }
}
