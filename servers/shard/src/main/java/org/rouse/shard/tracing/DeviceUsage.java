package org.rouse.shard.tracing;

import org.jspecify.annotations.Nullable;
import org.rouse.shard.state.RunningTally;

/**
 * What this leader has asked of one device, and heard from it. Every step of every part comes here, mostly to find it out of
 * the cache, so its lists are chained through their items, newest first, and not kept in collections.
 */
public final class DeviceUsage extends RunningTally {
    private static final int MOST_OPEN_PARTS = 64;
    private static final int MOST_RECENT_SAMPLES = 64;
    private static final int SAMPLES_BETWEEN_TRIMS = 4;
    private static final long SAMPLE_KEPT_US = 60_000_000;
    private static final long NEVER = Long.MIN_VALUE;

    /** Its parts that may yet be told or acknowledged. */
    private Timeline.@Nullable Part open;

    private long changedUs = NEVER;
    private @Nullable SampleTimes recent;

    /** Of the sample that made the tuple with this id, on the wall clock. */
    static final class SampleTimes {
        final long id;
        final long takenUs;
        final long loggedUs;
        private @Nullable SampleTimes older;

        SampleTimes(long id, long takenUs, long loggedUs) {
            this.id = id;
            this.takenUs = takenUs;
            this.loggedUs = loggedUs;
        }
    }

    DeviceUsage() {}

    void changed(long nowUs) {
        changedUs = nowUs;
    }

    /** How long ago a sample was last logged or an event expired. */
    public long unchangedUs(long nowUs) {
        return changedUs == NEVER ? Long.MAX_VALUE : nowUs - changedUs;
    }

    boolean hasOpenParts() {
        return open != null;
    }

    Timeline.@Nullable Part open(long number) {
        Timeline.Part part = open;
        while (part != null && part.number != number) {
            part = part.older;
        }
        return part;
    }

    void opened(Timeline.Part newest) {
        newest.older = open;
        open = newest;
        Timeline.Part last = newest;
        for (int count = 1; count < MOST_OPEN_PARTS && last.older != null; count++) {
            last = last.older;
        }
        last.older = null;
    }

    void closed(Timeline.Part closed) {
        if (closed.equals(open)) {
            open = closed.older;
        }
        for (Timeline.Part part = open; part != null; part = part.older) {
            if (closed.equals(part.older)) {
                part.older = closed.older;
            }
        }
        closed.older = null;
    }

    void sampled(SampleTimes newest) {
        newest.older = recent;
        recent = newest;
        if (samples++ % SAMPLES_BETWEEN_TRIMS == 0) {
            SampleTimes last = newest;
            for (int count = 1;
                    count < MOST_RECENT_SAMPLES
                            && last.older != null
                            && last.older.loggedUs >= newest.loggedUs - SAMPLE_KEPT_US;
                    count++) {
                last = last.older;
            }
            last.older = null;
        }
    }

    /** Null if the tuple is no sample's, or an old one's. */
    @Nullable
    SampleTimes sample(long id) {
        SampleTimes sample = recent;
        while (sample != null && sample.id != id) {
            sample = sample.older;
        }
        return sample;
    }
}
