package org.rouse.shard.tracing;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What this leader has asked of one device, and heard from it. */
public final class Usage {
    private static final int MOST_CAUSES = 16;
    private static final int MOST_RECENT_SAMPLES = 64;
    private static final long SAMPLE_KEPT_US = 60_000_000;
    private static final String OTHERS = "other rules";

    /** Its parts that may yet be told or acknowledged, oldest first. */
    final ArrayDeque<Timeline.Part> open = new ArrayDeque<>(2);

    long parts;
    private long samples;
    private final ArrayDeque<SampleTimes> recent = new ArrayDeque<>(1);
    private final Map<String, Long> partsByCause = new LinkedHashMap<>(2);

    /** Of the sample that made the tuple with this id, on the wall clock. */
    record SampleTimes(long id, long takenUs, long loggedUs) {}

    Usage() {}

    public long parts() {
        return parts;
    }

    public long samples() {
        return samples;
    }

    /** On the wall clock. */
    public long sampleLoggedUs() {
        return recent.isEmpty() ? 0 : recent.getLast().loggedUs;
    }

    /** The cause of most of its parts, and their number. */
    public Map.Entry<String, Long> busiest() {
        return partsByCause.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .orElse(Map.entry("", 0L));
    }

    void sampled(SampleTimes sample) {
        samples++;
        while (recent.size() >= MOST_RECENT_SAMPLES
                || (!recent.isEmpty() && recent.getFirst().loggedUs < sample.loggedUs - SAMPLE_KEPT_US)) {
            recent.remove();
        }
        recent.add(sample);
    }

    /** Null if the tuple is no sample's, or an old one's. */
    @Nullable
    SampleTimes sample(long id) {
        for (Iterator<SampleTimes> newest = recent.descendingIterator(); newest.hasNext(); ) {
            SampleTimes sample = newest.next();
            if (sample.id == id) {
                return sample;
            }
        }
        return null;
    }

    void charge(String cause) {
        boolean fits = partsByCause.size() < MOST_CAUSES || partsByCause.containsKey(cause);
        partsByCause.merge(fits ? cause : OTHERS, 1L, Long::sum);
    }
}
