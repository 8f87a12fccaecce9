package org.rouse.shard.tracing;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;

/** What this leader has asked of one device, and heard from it. */
public final class Usage {
    private static final int MOST_CAUSES = 16;
    private static final String OTHERS = "other rules";

    /** Its parts that may yet be told or acknowledged, oldest first. */
    final ArrayDeque<Timeline.Part> open = new ArrayDeque<>(2);

    long parts;
    long samples;
    long sampleLoggedUs;
    private final Map<String, Long> partsByCause = new LinkedHashMap<>(2);

    Usage() {}

    public long parts() {
        return parts;
    }

    public long samples() {
        return samples;
    }

    /** On the wall clock. */
    public long sampleLoggedUs() {
        return sampleLoggedUs;
    }

    /** The cause of most of its parts, and their number. */
    public Map.Entry<String, Long> busiest() {
        return partsByCause.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .orElse(Map.entry("", 0L));
    }

    void charge(String cause) {
        boolean fits = partsByCause.size() < MOST_CAUSES || partsByCause.containsKey(cause);
        partsByCause.merge(fits ? cause : OTHERS, 1L, Long::sum);
    }
}
