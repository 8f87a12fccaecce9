package org.rouse.coordinator;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.PartId;
import org.rouse.messages.proto.Skipped;
import org.rouse.messages.proto.TxnId;
import org.rouse.rules.Fitness;
import org.rouse.shard.ReplicaContents;
import org.rouse.shard.ShardHost;
import org.rouse.shard.proto.StaleVote;
import org.rouse.shard.state.ShardState;

/** Hears what a node's shards apply, on every replica and again at a replay. Each shard calls on its own loop. */
public interface NodeListener {
    /** See {@link ShardHost#numbered}. */
    default void numbered(TxnId txn, List<PartId> parts) {}

    /** See {@link ShardHost#decided}. */
    default void decided(Decision decision) {}

    /** See {@link ShardHost#applied}. */
    default void applied(String building, long index, byte[] entry, Supplier<ReplicaContents> contents) {}

    /** See {@link ShardHost#appliedOwn}. */
    default void appliedOwn(String building, ShardState committed, Supplier<Optional<ShardState>> leaders) {}

    /** See {@link ShardHost#staleVote}. */
    default void staleVote(StaleVote stale) {}

    /** See {@link ShardHost#diagnosed}. */
    default void diagnosed(long loggedUs, String device, Fitness health, boolean leaveOut) {}

    /** See {@link ShardHost#withheld}. */
    default void withheld(TxnId txn, String device) {}

    /** See {@link ShardHost#acknowledged}. */
    default void acknowledged(String building, Alarm alarm) {}

    /** See {@link ShardHost#beforeTelling}. */
    default void beforeTelling() {}

    /** See {@link ShardHost#skipped}. */
    default void skipped(String device, long id, Skipped summary) {}

    /** See {@link ShardHost#shownSample}. */
    default void shownSample(String device, long id) {}

    /** See {@link ShardHost#shownApplied}. */
    default void shownApplied(TxnId txn, String device) {}

    /** See {@link ShardHost#withholdsReports}. */
    default boolean withholdsReports() {
        return false;
    }

    /** See {@link ShardHost#contained}. Only a node in service goes on, so that no test passes over such an error. */
    default void contained(String group, Throwable error) {
        throw new IllegalStateException("the leader of " + group + " met an internal error: " + error, error);
    }

    /** The node cannot go on safely, as after a failed sync, and must be stopped. It may be called on any thread. */
    void fatal(String why);
}
