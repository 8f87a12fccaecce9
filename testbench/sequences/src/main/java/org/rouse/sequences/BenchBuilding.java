package org.rouse.sequences;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.CellSpec;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.PartId;
import org.rouse.messages.proto.ToGateway;
import org.rouse.messages.proto.TxnId;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.replication.Replica;
import org.rouse.shard.Shard;
import org.rouse.shard.ShardHost;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.proto.LogEntry;
import org.rouse.shard.state.HeapLimits;
import org.rouse.shard.state.ShardState;

/** A real shard as the only member of its group, with its log in memory and its cells on the bench. */
final class BenchBuilding implements ShardHost, Transport, Replica {
    /** Each message and commit takes this long, so that rules which set each other off cannot stop the clock. */
    private static final long STEP_US = 1_000;

    final Shard shard;

    private final BuildingPlan plan;
    private final BenchSite site;
    private final Map<String, BenchCell> cells = new LinkedHashMap<>();
    private final Map<String, Receiver> mailboxes = new HashMap<>();
    private final HeapLimits heapLimits = HeapLimits.of(Runtime.getRuntime().maxMemory());
    private long index;
    private ShardState committed = new ShardState();

    BenchBuilding(BuildingPlan plan, BenchSite site) {
        this.plan = plan;
        this.site = site;
        for (CellSpec cell : plan.getCellsList()) {
            String gateway = cell.getGateway();
            cells.put(
                    gateway,
                    new BenchCell(
                            gateway,
                            cell.getKeeper().equals(plan.getBuilding()),
                            site.clock,
                            bytes -> deliver(gateway, Cells.mailbox(plan.getBuilding()), bytes)));
        }
        shard = new Shard(plan.getBuilding(), site.clock, null, this, this, new SplittableRandom(1));
    }

    void start() {
        shard.attach(this);
        shard.startedLeading(1);
        shard.install(plan);
    }

    BenchCell cell(String name) {
        return requireNonNull(cells.get(name));
    }

    void beat() {
        cells.values().forEach(BenchCell::beat);
    }

    @Override
    public void propose(long term, byte[] entry) {
        site.clock.after(STEP_US, () -> {
            shard.apply(++index, term, entry);
            if (!parse(LogEntry.parser(), entry).getFactsList().stream()
                    .allMatch(fact -> fact.hasTicked() || fact.hasQuiet() || fact.hasBooked())) {
                site.changed(this);
            }
        });
    }

    @Override
    public String leader() {
        return self();
    }

    /** No gateway can have this name. */
    @Override
    public String self() {
        return "@" + plan.getBuilding();
    }

    @Override
    public List<String> members(String building) {
        return List.of(site.building(building).self());
    }

    @Override
    public void send(String node, String mailbox, byte[] message) {
        site.clock.after(STEP_US, () -> {
            if (mailbox.equals(Cells.GATEWAY_MAILBOX)) {
                ToGateway parsed = parse(ToGateway.parser(), message);
                if (parsed.getCell().equals(node)) {
                    cell(node).receive(parsed);
                }
            } else {
                site.building(node.substring(1)).deliver(self(), mailbox, message);
            }
        });
    }

    @Override
    public void listen(String mailbox, Loop loop, Receiver receiver) {
        mailboxes.put(mailbox, receiver);
    }

    @Override
    public void decided(Decision decision) {
        site.decided(decision);
    }

    @Override
    public void factApplied(ShardState state) {
        committed = state;
        site.onChange.run();
    }

    /** Reading it takes none of the test's time, so nothing can come and go meanwhile. */
    ShardState committed() {
        return committed;
    }

    @Override
    public HeapLimits heapLimits() {
        return heapLimits;
    }

    @Override
    public void beforeTelling() {}

    @Override
    public void numbered(TxnId txn, List<PartId> parts) {}

    private void deliver(String from, String mailbox, byte[] message) {
        requireNonNull(mailboxes.get(mailbox)).receive(from, message);
    }

    private static <T> T parse(Parser<T> parser, byte[] bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("a shard wrote what cannot be read", e);
        }
    }
}
