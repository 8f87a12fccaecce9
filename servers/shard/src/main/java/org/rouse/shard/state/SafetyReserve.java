package org.rouse.shard.state;

import org.rouse.messages.proto.Urgency;

/** How far work may pass a limit on tuples. A flood must not stop the {@code safety} rules, so they may go a quarter further. */
public enum SafetyReserve {
    NONE(0),

    /** For lesser work that {@code safety} work is queued behind, and which must never take all its room. */
    HALF(1),

    ALL(2);

    private final int eighths;

    SafetyReserve(int eighths) {
        this.eighths = eighths;
    }

    public static SafetyReserve of(Urgency urgency) {
        return urgency == Urgency.SAFETY ? ALL : NONE;
    }

    public long widen(long limit) {
        return limit + Math.min(limit / 8 * eighths, Long.MAX_VALUE - limit);
    }
}
