package org.rouse.coordinator.peers;

import org.rouse.replication.Replica;

/** The state of one member of a group, whose leader answers questions: the catalog, or a shard. */
public interface ReplicatedService extends Replica.Machine, Service {
    /** Called once, before anything else. */
    void attach(Replica member);

    /** An operator has forced this member to go on alone, so its log may have lost its end. */
    default void overridden() {}

    /** Called ten times a second while this member leads. */
    default void probe() {}

    /** Whether a thread that it needs in order to lead has stopped answering probes. Any thread may ask. */
    default boolean isHung() {
        return false;
    }

    /** Called often while the leadership is to be handed over. True once that would fail no request. */
    default boolean drain() {
        return true;
    }
}
