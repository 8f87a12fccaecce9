package org.rouse.shard.leading;

import org.rouse.messages.proto.Urgency;

/**
 * Holds back other shards' transactions while a backup is taken beside a leader of release 0.2.0. It gives way to a safety transaction, and to any once
 * the backup has taken too long; the backup then finds its ticket void and starts again. So no clock makes a backup right.
 */
public final class BackupGate {
    private static final long CLOSED_FOR_US = 3_000_000;

    private final Tenure tenure;
    private long ticket;
    private long untilUs;

    BackupGate(Tenure tenure) {
        this.tenure = tenure;
    }

    /** Gives the ticket, and voids any earlier one. */
    public long close() {
        untilUs = tenure.steadyUs() + CLOSED_FOR_US;
        ticket = tenure.uniqueId();
        return ticket;
    }

    public boolean admits(Urgency urgency) {
        if (ticket != 0 && (urgency == Urgency.SAFETY || isOverdue())) {
            ticket = 0;
        }
        return ticket == 0;
    }

    public boolean isOverdue() {
        return tenure.steadyUs() >= untilUs;
    }

    /** Whether nothing was admitted since this ticket was given. */
    public boolean open(long given) {
        boolean held = given != 0 && given == ticket;
        if (held) {
            ticket = 0;
        }
        return held;
    }
}
