package org.rouse.shard;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.rouse.messages.Release;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.PartId;
import org.rouse.messages.proto.Skipped;
import org.rouse.messages.proto.TokenRoll;
import org.rouse.messages.proto.TxnId;
import org.rouse.replication.LogSizes;
import org.rouse.rules.Fitness;
import org.rouse.rules.SiteMap;
import org.rouse.shard.proto.StaleVote;
import org.rouse.shard.state.HeapLimits;
import org.rouse.shard.state.ShardState;

/** What a shard needs from the node that hosts it. It is called on the log's loop, and {@link #members} and {@link #heapLimits} on the leader's too. */
public interface ShardHost {
    /** The nodes that hold replicas of a building's shard, or none if the building is unknown. */
    List<String> members(String building);

    HeapLimits heapLimits();

    default int keyPageBytes() {
        return LogSizes.DEFAULT.sharedFileBytes();
    }

    /** Whether no disk that holds the building is known to be short of space. Any thread may ask. */
    default boolean hasDiskRoom(String building) {
        return true;
    }

    /** Runs a short task that waits for the disk, off the loops. Any thread may call. */
    default void readDisk(Runnable task) {
        task.run();
    }

    /** The tokens in this node's copy of the directory. Any thread may ask. */
    default TokenRoll tokens() {
        return TokenRoll.getDefaultInstance();
    }

    /** What this node notices of the machines that the building depends on, as alarms that clear by themselves. Any thread may ask. */
    default List<Alarm> conditions(BuildingPlan plan) {
        return List.of();
    }

    /** By this node's copy of the directory. It is the same object until the site changes. Any thread may ask. */
    default SiteMap siteMap() {
        return SiteMap.FLAT;
    }

    /** Asks the catalog once, and runs the task, on any thread, if the edit is over and has left the building its plan. Any thread may call. */
    default void ifEditIsLost(long edit, BuildingPlan installed, Runnable task) {}

    /** Whether leaders are to keep devices' reports waiting, as if they had no time. Only a simulation says so. Any thread may ask. */
    default boolean withholdsReports() {
        return false;
    }

    default Release release() {
        return Release.CURRENT;
    }

    /** The newest that every coordinator is known to read. Any thread may ask. */
    default int clusterVersion() {
        return release().newestVersion();
    }

    /**
     * This replica has applied a fact that gives devices their numbers. Like {@link #decided}, it is called on every
     * replica, and again when a log is replayed.
     */
    void numbered(TxnId txn, List<PartId> parts);

    /** This replica has applied a decision of a transaction whose home it is. */
    void decided(Decision decision);

    /** This replica has applied an entry. Its {@code contents} are dear, and can be had only during the call. */
    default void applied(String building, long index, byte[] entry, Supplier<ReplicaContents> contents) {}

    /**
     * This replica has applied an entry that it proposed as the leader. {@code leaders} gives the leader's own state, unless that has
     * later facts. It can be asked only during the call, and only by a host whose loops share a thread. Both states must only be read.
     */
    default void appliedOwn(String building, ShardState committed, Supplier<Optional<ShardState>> leaders) {}

    /** This replica has applied a fact, which is the smallest step that its state takes. The state must only be read. */
    default void factApplied(ShardState committed) {}

    /** This replica has closed an alarm that a person has acknowledged. */
    default void acknowledged(String building, Alarm alarm) {}

    /** This replica has applied the reading with this tuple id, which has replaced others. */
    default void skipped(String device, long id, Skipped summary) {}

    /** This replica has applied the report of a commit whose vote grew stale in the log. */
    default void staleVote(StaleVote stale) {}

    /** This replica has applied a commit without its part on this device, which an exempt rule had made unsafe. */
    default void withheld(TxnId txn, String device) {}

    /** The entry of this date has changed a device's health or its operator's mark. A first {@code ok} is not told. */
    default void diagnosed(long loggedUs, String device, Fitness health, boolean leaveOut) {}

    /** A leader has met an internal error, and is about to contain it. Any thread may call. Unless this returns, it is not contained. */
    default void contained(String group, Throwable error) {
        throw new IllegalStateException("the leader of " + group + " met an internal error: " + error, error);
    }

    /** The facts of one log entry have been reported, and the shard is about to tell others of them. */
    void beforeTelling();

    /** On the leader only: the sample with this tuple id can now be read. A new leader may repeat the latest. */
    default void shownSample(String device, long id) {}

    /** Likewise: this shard now shows the part as applied. A home in another shard does so one message later. */
    default void shownApplied(TxnId txn, String device) {}
}
