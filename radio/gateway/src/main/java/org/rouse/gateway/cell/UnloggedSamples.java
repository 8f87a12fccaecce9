package org.rouse.gateway.cell;

import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.rouse.messages.proto.Sample;

/**
 * A device's samples that the log does not have yet. The device keeps them too; this copy only spares a new leader the
 * wait for the device's next try.
 */
final class UnloggedSamples {
    private static final int MAX_KEPT = 128;
    private static final long PASS_AGAIN_AFTER_US = 200_000;

    private final TreeMap<Long, Kept> kept = new TreeMap<>();
    private long logged;
    private long lastUs = Long.MIN_VALUE;

    private record Kept(Sample sample, long firstHeardUs, long heardUs) {}

    long logged() {
        return logged;
    }

    long newest() {
        return kept.isEmpty() ? logged : kept.lastKey();
    }

    boolean isEmpty() {
        return kept.isEmpty();
    }

    /** False for a repeat of one that the shard has just been given. */
    boolean keep(Sample sample, long nowUs) {
        Kept earlier = kept.get(sample.getNumber());
        if (earlier != null && nowUs - earlier.heardUs() < PASS_AGAIN_AFTER_US) {
            return false;
        }
        kept.put(sample.getNumber(), new Kept(sample, earlier == null ? nowUs : earlier.firstHeardUs(), nowUs));
        lastUs = nowUs;
        if (kept.size() > MAX_KEPT) {
            kept.pollLastEntry();
        }
        return true;
    }

    /** How long the newest of these has waited for the log, if it is kept. */
    OptionalLong waitedUs(long upTo, long nowUs) {
        Kept newest = kept.get(upTo);
        return newest == null ? OptionalLong.empty() : OptionalLong.of(nowUs - newest.firstHeardUs());
    }

    /** Whether one has come since then. */
    boolean cameSince(long sinceUs) {
        return lastUs >= sinceUs;
    }

    /** True if the device is waiting to hear this. */
    boolean log(long upTo) {
        int before = kept.size();
        logged = Math.max(logged, upTo);
        kept.headMap(logged, true).clear();
        return kept.size() < before;
    }

    void reset() {
        kept.clear();
        logged = 0;
    }

    /** With their ages as of now. */
    List<Sample> all(long nowUs) {
        return kept.values().stream()
                .map(one -> one.sample().hasAgeMs()
                        ? one.sample().toBuilder()
                                .setAgeMs(one.sample().getAgeMs() + (nowUs - one.heardUs()) / 1_000)
                                .build()
                        : one.sample())
                .toList();
    }
}
