package org.rouse.shard.warmup;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.PartId;
import org.rouse.messages.proto.TxnId;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.platform.VirtualClock;
import org.rouse.replication.Replica;
import org.rouse.shard.Shard;
import org.rouse.shard.ShardHost;
import org.rouse.shard.state.HeapLimits;

/**
 * Has two made-up shards serve a few hundred firings and some changes of leader, on a virtual clock and with nothing of the node's own. A
 * process that has only followed has never run a leader's code, and loading and interpreting that at the peak held its first building up
 * for two seconds.
 */
public final class WarmUp {
    /** Enough for the quick compiler. The optimising one is left to learn from real work. */
    private static final int ROUNDS = 48;

    private static final int ROUNDS_A_TERM = 6;
    private static final long SETTLE_US = 500_000;
    private static final long BETWEEN_ROOMS_US = 15_000;
    private static final long COMMIT_US = 1_000;

    private final VirtualClock clock = new VirtualClock(0);
    private final Map<String, Transport.Receiver> mailboxes = new HashMap<>();
    private final List<Decision> decisions = new ArrayList<>();
    private final ShardHost host = new Host();

    private WarmUp() {}

    /** Takes a second or two of one thread. Returns what the shards decided. It ends early once the node {@code leads}, which then needs the time. */
    public static List<Decision> run(BooleanSupplier leads) {
        WarmUp warmUp = new WarmUp();
        warmUp.play(leads);
        return warmUp.decisions;
    }

    private void play(BooleanSupplier leads) {
        List<Building> buildings =
                WarmUpSite.BUILDINGS.stream().map(Building::new).toList();
        clock.advance(SETTLE_US);
        buildings.forEach(building -> building.cell.join());
        clock.advance(SETTLE_US);
        for (int round = 0; round < ROUNDS && !leads.getAsBoolean(); round++) {
            for (int room = 0; room < WarmUpSite.ROOMS; room++) {
                for (Building building : buildings) {
                    if (round == 0) {
                        building.cell.report(WarmUpSite.address(room, "window"), 0);
                    }
                    building.cell.report(WarmUpSite.address(room, "sensor"), (round + 1) % 2);
                    building.cell.report(WarmUpSite.address(room, "reader"), round);
                }
                clock.advance(BETWEEN_ROOMS_US);
            }
            if (round % ROUNDS_A_TERM == 1) {
                buildings.forEach(Building::changeLeader);
                clock.advance(SETTLE_US);
            }
        }
        clock.advance(SETTLE_US);
    }

    /** A shard whose log is the clock. */
    private final class Building implements Replica {
        final WarmUpCell cell;
        private final String name;
        private final Shard shard;
        private long term = 1;
        private long index;

        Building(String name) {
            this.name = name;
            BuildingPlan plan = WarmUpSite.plan(name);
            shard = new Shard(name, clock, null, new Wire(name), host, new SplittableRandom(name.hashCode()));
            cell = new WarmUpCell(plan, clock, new Wire(plan.getCells(0).getGateway()));
            clock.execute(() -> {
                shard.attach(this);
                shard.startedLeading(term);
                shard.install(plan);
            });
        }

        void changeLeader() {
            shard.stoppedLeading();
            if (term == 1) {
                shard.restore(shard.snapshot().get());
            }
            shard.startedLeading(++term);
        }

        @Override
        public void propose(long inTerm, byte[] entry) {
            clock.after(COMMIT_US, () -> {
                if (inTerm == term) {
                    shard.apply(++index, term, entry);
                }
            });
        }

        @Override
        public String leader() {
            return name;
        }
    }

    private final class Wire implements Transport {
        private final String self;

        Wire(String self) {
            this.self = self;
        }

        @Override
        public String self() {
            return self;
        }

        @Override
        public void send(String node, String mailbox, byte[] message) {
            clock.execute(() -> mailboxes
                    .getOrDefault(node + " " + mailbox, (from, lost) -> {})
                    .receive(self, message));
        }

        @Override
        public void listen(String mailbox, Loop loop, Receiver receiver) {
            mailboxes.put(self + " " + mailbox, receiver);
        }
    }

    private final class Host implements ShardHost {
        private final HeapLimits heapLimits = HeapLimits.of(Long.MAX_VALUE);

        @Override
        public List<String> members(String building) {
            return List.of(building);
        }

        @Override
        public HeapLimits heapLimits() {
            return heapLimits;
        }

        @Override
        public void numbered(TxnId txn, List<PartId> parts) {}

        @Override
        public void decided(Decision decision) {
            decisions.add(decision);
        }

        @Override
        public void beforeTelling() {}
    }
}
