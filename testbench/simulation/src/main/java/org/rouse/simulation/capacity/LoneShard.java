package org.rouse.simulation.capacity;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.PartId;
import org.rouse.messages.proto.ToGateway;
import org.rouse.messages.proto.TxnId;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.replication.Replica;
import org.rouse.shard.Shard;
import org.rouse.shard.ShardHost;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.state.HeapLimits;

/** A real shard that leads for good. Its log commits after a millisecond, and its messages take no time. */
final class LoneShard implements ShardHost, Transport, Replica {
    static final String NODE = "coordinator-1";
    private static final long COMMIT_US = 1_000;

    final MeteredLoop leadersLoop;
    final MeteredLoop logsLoop;
    long commits;
    long aborts;
    long messages;
    long loggedBytes;

    private final Loop clock;
    private final String mailbox;
    private final BiConsumer<String, ToGateway> gateways;
    private final Map<String, Receiver> receivers = new HashMap<>();
    private final HeapLimits heapLimits = HeapLimits.of(Long.MAX_VALUE);
    private final Shard shard;
    private long index;

    LoneShard(BuildingPlan plan, Loop clock, LongSupplier stopwatchNs, BiConsumer<String, ToGateway> gateways) {
        this.clock = clock;
        this.gateways = gateways;
        mailbox = Cells.mailbox(plan.getBuilding());
        leadersLoop = new MeteredLoop(clock, stopwatchNs);
        logsLoop = new MeteredLoop(clock, stopwatchNs);
        shard = new Shard(plan.getBuilding(), logsLoop, leadersLoop, this, this, new SplittableRandom(1));
        shard.attach(this);
        shard.startedLeading(1);
        shard.install(plan);
    }

    void hear(String gateway, byte[] message) {
        messages++;
        Receiver receiver = receivers.get(mailbox);
        if (receiver != null) {
            leadersLoop.execute(() -> receiver.receive(gateway, message));
        }
    }

    @Override
    public void propose(long term, byte[] entry) {
        loggedBytes += entry.length;
        logsLoop.after(COMMIT_US, () -> shard.apply(++index, term, entry));
    }

    @Override
    public String leader() {
        return NODE;
    }

    @Override
    public String self() {
        return NODE;
    }

    @Override
    public void send(String node, String to, byte[] message) {
        messages++;
        clock.execute(() -> {
            try {
                gateways.accept(node, ToGateway.parseFrom(message));
            } catch (InvalidProtocolBufferException e) {
                throw new IllegalStateException("a shard sent " + node + " what it cannot read", e);
            }
        });
    }

    @Override
    public void listen(String name, Loop loop, Receiver receiver) {
        receivers.put(name, receiver);
    }

    @Override
    public List<String> members(String building) {
        return List.of(NODE);
    }

    @Override
    public HeapLimits heapLimits() {
        return heapLimits;
    }

    @Override
    public void numbered(TxnId txn, List<PartId> parts) {}

    @Override
    public void decided(Decision decision) {
        if (decision.getOutcome() == Outcome.COMMITTED) {
            commits++;
        } else {
            aborts++;
        }
    }

    @Override
    public void beforeTelling() {}
}
