package org.rouse.shard;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.Decisions;
import org.rouse.messages.proto.FromGateway;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.ToGateway;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.replication.Replica;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.clients.Replies;
import org.rouse.shard.leading.Peers;
import org.rouse.shard.mending.Overhaul;
import org.rouse.shard.proto.PeerBatch;
import org.rouse.shard.state.Epoch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica of a building's shard: its {@link Ledger} always, and a {@link Leader} while it leads. */
public final class Shard implements Replica.Machine {
    private static final Logger LOG = LoggerFactory.getLogger(Shard.class);

    private final String building;
    private final Loop loop;
    private final Transport transport;
    private final ShardHost host;
    private final RandomGenerator random;
    private final Ledger ledger;
    private @Nullable Replica replica;
    private @Nullable Leader leader;
    /** The order that is being logged while this member leads without a {@link #leader}. */
    private @Nullable Overhaul overhaul;

    private boolean overridden;
    private long malformed;

    public Shard(String building, Loop loop, Transport transport, ShardHost host, RandomGenerator random) {
        this.building = building;
        this.loop = loop;
        this.transport = transport;
        this.host = host;
        this.random = random;
        ledger = new Ledger(loop, host);
    }

    /** Starts listening. */
    public void attach(Replica member) {
        replica = member;
        transport.listen(
                Cells.mailbox(building),
                loop,
                (from, bytes) -> read(from, FromGateway.parser(), bytes, message -> fromGateway(from, message)));
        transport.listen(Peers.mailbox(building), loop, (from, bytes) -> {
            Leader leading = leader;
            if (leading != null) {
                read(from, PeerBatch.parser(), bytes, batch -> leading.fromNode(from, batch));
            }
        });
    }

    public boolean isLeading() {
        return leader != null && leader.isServing();
    }

    /** Does nothing unless this replica leads and the plan is newer than its own. */
    public void install(BuildingPlan plan) {
        if (leader != null) {
            leader.install(plan);
        }
    }

    /** The version of the site that is committed here. */
    public long installedVersion() {
        return ledger.state().plan().source().getVersion();
    }

    /** What the last entry decided, and a few thousand decisions before. A cursor counts the shard's decisions. */
    public Decisions decisionsAfter(long cursor) {
        return ledger.recent().decisionsAfter(cursor);
    }

    /** Holds back new keys for a moment. True once a new leader would abort no client's transaction, or it has waited long enough. */
    public boolean drain() {
        return leader == null || leader.drain();
    }

    /** This member has been forced to go on alone. It starts a new epoch before it serves anybody. */
    public void overridden() {
        overridden = true;
    }

    public void request(ShardRequest request, Consumer<ShardReply> reply) {
        if (leader == null || !leader.isServing()) {
            reply.accept(Replies.unavailable(transport.self() + " does not lead " + building));
        } else if (request.hasWatch()) {
            ledger.recent().watch(request.getWatch(), reply);
        } else if (Overhaul.isOne(request.getMend())) {
            overhaul(leader, new Overhaul(request.getMend(), reply));
        } else {
            leader.request(request, reply);
        }
    }

    @Override
    public void apply(long index, long term, byte[] entry) {
        Epoch before = ledger.state().epoch();
        ledger.apply(entry);
        host.beforeTelling();
        if (leader != null) {
            if (term != leader.term()) {
                throw new IllegalStateException("the leader of " + building + " in term " + leader.term()
                        + " was given an entry of term " + term);
            }
            leader.entryCommitted();
        }
        ledger.recent().publish();
        ledger.showings().endEntry(leader != null);
        Overhaul logged = overhaul;
        if (logged != null && ledger.state().epoch().termOffset() != before.termOffset()) {
            overhaul = null;
            overridden = false;
            startedLeading(term);
            logged.reply().accept(Overhaul.done(ledger.state()));
        }
    }

    @Override
    public Supplier<List<byte[]>> snapshot() {
        return ledger.snapshot();
    }

    @Override
    public void restore(List<byte[]> snapshot) {
        ledger.restore(snapshot);
    }

    @Override
    public void startedLeading(long term) {
        if (overridden) {
            propose(Overhaul.afterOverride(), term, ledger.steadyUs());
            return;
        }
        leader = new Leader(building, term, loop, transport, host, requireNonNull(replica), ledger, random);
        leader.takeOver(ledger.outageUs());
    }

    @Override
    public void stoppedLeading() {
        if (overhaul != null) {
            overhaul.reply().accept(Replies.unavailable("the leader of " + building + " changed"));
            overhaul = null;
        }
        Leader former = leader;
        leader = null;
        if (former != null) {
            former.stop();
        }
    }

    private void overhaul(Leader former, Overhaul order) {
        ShardReply refusal = order.refusal(building, former.tenure().state(), loop.wallUs());
        if (refusal != null) {
            order.reply().accept(refusal);
            return;
        }
        stoppedLeading();
        propose(order, former.term(), former.tenure().steadyUs());
    }

    private void propose(Overhaul order, long term, long steadyUs) {
        overhaul = order;
        requireNonNull(replica).propose(term, order.entry(term, steadyUs, loop.wallUs()));
    }

    private void fromGateway(String gateway, FromGateway message) {
        if (leader != null) {
            leader.fromGateway(gateway, message);
            return;
        }
        String believed = requireNonNull(replica).leader();
        ToGateway.Builder redirect = ToGateway.newBuilder()
                .setCell(message.getCell())
                .setBuilding(building)
                .setRedirect(believed == null || believed.equals(transport.self()) ? "" : believed);
        transport.send(gateway, Cells.GATEWAY_MAILBOX, redirect.build().toByteArray());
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
