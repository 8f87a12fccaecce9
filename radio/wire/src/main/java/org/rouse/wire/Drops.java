package org.rouse.wire;

import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;

/** Counts the frames that one end of a link has dropped. */
public final class Drops {
    /** Why a frame was dropped. */
    public enum Cause {
        /** Its tag is wrong. */
        FORGED,
        /** It is authentic, but of another version of the protocol. */
        OTHER_VERSION,
        /** It looks like a short frame or has bare outcomes, and fails its tags for what the receiver takes it to stand for. */
        MISREAD,
        /** It was seen before, is too far behind, or is from an earlier epoch. */
        REPLAYED,
        /** Its tag is right, but it makes no sense. */
        MALFORMED
    }

    private final Map<Cause, Long> counts = new EnumMap<>(Cause.class);

    public long count(Cause cause) {
        return counts.getOrDefault(cause, 0L);
    }

    public void add(Cause cause) {
        counts.merge(cause, 1L, Long::sum);
    }

    <T> Optional<T> dropped(Cause cause) {
        add(cause);
        return Optional.empty();
    }
}
