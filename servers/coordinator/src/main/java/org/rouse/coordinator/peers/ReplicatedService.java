package org.rouse.coordinator.peers;

import java.util.List;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Pause;
import org.rouse.replication.Replica;

/** The state of one member of a group, whose leader answers questions: the catalog, or a shard. */
public interface ReplicatedService extends Replica.Machine, Service {
    /** Called once, before anything else. */
    void attach(Replica member);

    /** Whether others may have some of the group's history that this member has yet to copy. Any thread may ask. */
    default boolean isCopying() {
        return false;
    }

    /** The node no longer holds the group. */
    default void removed() {}

    /** The disk is nearly full. It is called again every few seconds while that lasts. */
    default void giveUpSpace(boolean isKeptByOthers) {}

    /** What this member notices of its own files, as alarms that clear by themselves. Any thread may ask. */
    default List<Alarm> conditions() {
        return List.of();
    }

    /** Whether it leads on a thread of its own, which nothing else watches. */
    default boolean needsProbes() {
        return false;
    }

    /** Called ten times a second while this member leads, if it needs that. */
    default void probe() {}

    /** Whether a thread that it needs in order to lead has stopped answering probes. Any thread may ask. */
    default boolean isHung() {
        return false;
    }

    /** Called often while the leadership is to be handed over. True once that would fail no request. */
    default boolean drain() {
        return true;
    }

    /** The number of a building's epoch. */
    default int epoch() {
        return 0;
    }

    /** Called just before a building's member starts leading with a log that has lost its end. The pause must be its first entry. */
    default void beginAnEpoch(Pause pause) {}
}
