package org.rouse.shard.participant;

import org.jspecify.annotations.Nullable;
import org.rouse.platform.Loop;

/** A branch's standing among those that want its bags, which {@link Admission} and {@link CounterBatches} keep. */
final class QueuePlace {
    /** How many younger holders it was last seen to wait for, and since when there have been so many. */
    int youngerHolders;

    long stuckSinceUs;

    /** When its latest lines came to be bound, and when the convoy that they joined began. */
    long admittedUs;

    long convoySinceUs;

    /** Whether the branch's last lines are bound, after its votes. */
    boolean boundLate;

    /** Whether the branch has lost patience, and made a younger one give way. */
    boolean hasDisplaced;

    /** Whether the branch is queued behind a transaction that begins one round straight after another. */
    boolean behindASearch;

    Loop.@Nullable Timer patience;
}
