package org.rouse.shard;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.FromGateway;
import org.rouse.messages.proto.ShardReply;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.clients.Replies;
import org.rouse.shard.leading.ShardSender;
import org.rouse.shard.proto.PeerBatch;
import org.rouse.shard.proto.StaleVote;
import org.rouse.shard.proto.TookOver;
import org.rouse.shard.recovery.RecoveryOrder;
import org.rouse.shard.state.ShardState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a replica's {@link ShardLeader} on a loop that need not be the log's, so that a busy shard can use two cores. The
 * log's calls take effect in order, and at once if the loop is the same. A leader thus hears a little late that its term is
 * over, which is no worse than being cut off: nothing that it proposes meanwhile is taken.
 */
final class LeaderRunner {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderRunner.class);

    private final String building;
    private final Loop loop;
    private final Executor in;
    private final Executor out;
    private final Transport transport;
    private volatile @Nullable ShardLeader leader;
    private long malformed;

    LeaderRunner(String building, Loop logsLoop, @Nullable Loop own, Transport transport) {
        this.building = building;
        loop = own != null ? own : logsLoop;
        in = own != null ? own::execute : Runnable::run;
        out = own != null ? logsLoop::execute : Runnable::run;
        this.transport = transport;
    }

    /** What gateways say while there is no leader here goes to {@code astray}. */
    void listen(BiConsumer<String, FromGateway> astray) {
        transport.listen(
                Cells.mailbox(building),
                loop,
                (from, bytes) -> read(from, FromGateway.parser(), bytes, message -> {
                    ShardLeader leading = leader;
                    if (leading != null) {
                        leading.fromGateway(from, message);
                    } else {
                        astray.accept(from, message);
                    }
                }));
        transport.listen(ShardSender.mailbox(building), loop, (from, bytes) -> {
            ShardLeader leading = leader;
            if (leading != null) {
                read(from, PeerBatch.parser(), bytes, batch -> leading.fromNode(from, batch));
            }
        });
    }

    Loop loop() {
        return loop;
    }

    /** From the leader's loop to the log's. */
    void handBack(Runnable task) {
        out.execute(task);
    }

    boolean isServing() {
        ShardLeader leading = leader;
        return leading != null && leading.isServing();
    }

    /** The leader's state, if that has no fact after the oldest entry that it has yet to hear committed. */
    Optional<ShardState> stateAtOldestProposal() {
        return Optional.ofNullable(leader)
                .filter(leading ->
                        leading.isServing() && leading.context().log().endsWithOldestProposal())
                .map(leading -> leading.context().state());
    }

    void open(
            Supplier<ShardLeader> elected,
            TookOver.Builder tookOver,
            List<StaleVote> unreported,
            Consumer<LeaderError> onLeaderError,
            BiConsumer<ShardLeader, RecoveryOrder> onRecovery) {
        in.execute(() -> {
            ShardLeader opened = elected.get();
            leader = opened;
            opened.takeOver(
                    tookOver,
                    unreported,
                    leaderError -> handBack(() -> onLeaderError.accept(leaderError)),
                    order -> loop.execute(() -> {
                        if (opened.equals(leader)) {
                            onRecovery.accept(opened, order);
                        }
                    }));
        });
    }

    void close() {
        tell(this::dismiss);
    }

    /** Only from a task that was given this leader. */
    void dismiss(ShardLeader former) {
        leader = null;
        former.stop();
    }

    /** Does nothing if there is no leader by then. */
    void tell(Consumer<ShardLeader> task) {
        in.execute(() -> {
            ShardLeader leading = leader;
            if (leading != null) {
                task.accept(leading);
            }
        });
    }

    /** Replies in the task's place if there is no leader that serves by then. */
    void ask(Consumer<ShardReply> reply, Consumer<ShardLeader> task) {
        in.execute(() -> {
            ShardLeader leading = leader;
            if (leading != null && leading.isServing()) {
                task.accept(leading);
            } else {
                reply.accept(notLeading());
            }
        });
    }

    ShardReply notLeading() {
        return Replies.unavailable(transport.self() + " does not lead " + building);
    }

    private <T> void read(String from, Parser<T> parser, byte[] bytes, Consumer<T> receiver) {
        try {
            receiver.accept(parser.parseFrom(bytes));
        } catch (InvalidProtocolBufferException e) {
            if (Long.bitCount(++malformed) == 1) {
                LOG.warn("{} has dropped {} malformed messages, the last from {}", building, malformed, from);
            }
        }
    }
}
