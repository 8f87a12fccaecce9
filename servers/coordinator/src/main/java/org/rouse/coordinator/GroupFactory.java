package org.rouse.coordinator;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.rouse.coordinator.audit.AuditFormat;
import org.rouse.coordinator.catalog.Catalog;
import org.rouse.coordinator.catalog.Directories;
import org.rouse.coordinator.history.DecisionHistory;
import org.rouse.coordinator.history.OtherHistories;
import org.rouse.coordinator.history.SharedHistory;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Placement;
import org.rouse.coordinator.proto.Seat;
import org.rouse.coordinator.volumes.VolumeHost;
import org.rouse.coordinator.volumes.VolumeStore;
import org.rouse.messages.proto.AuditRecord;
import org.rouse.platform.Loop;
import org.rouse.shard.Shard;
import org.rouse.shard.ShardHost;

/** Puts a node's groups together, and spreads them over its loops. It runs on the first loop, which is the catalog's. */
final class GroupFactory {
    /** So much of a building's history is kept whatever its age. */
    private static final int HISTORY_MIB = 256;

    private static final int LEADER_WEIGHT = 1000;

    private final HostedGroups hostedGroups;
    private final ShardHost shardHost;
    private final NodeResources resources;
    private final Directory founding;
    private final Group.Node shared;
    private final WatchedDisk disk;
    private final VolumeHost volumes;
    private final SplittableRandom random;
    private final TransactionRoom room;
    private final Loop loop;
    private final long[] loadByLoop;

    GroupFactory(
            HostedGroups hostedGroups,
            ShardHost shardHost,
            NodeResources resources,
            Directory founding,
            Group.Node shared,
            WatchedDisk disk,
            VolumeHost volumes,
            SplittableRandom random) {
        this.hostedGroups = hostedGroups;
        this.shardHost = shardHost;
        this.resources = resources;
        this.founding = founding;
        this.shared = shared;
        this.disk = disk;
        this.volumes = volumes;
        this.random = random;
        room = new TransactionRoom(resources.heapBytes());
        volumes.unwritten().fitTo(resources.heapBytes());
        loop = hostedGroups.loop();
        loadByLoop = new long[resources.loops().size()];
    }

    Group newGroup(Placement placement, int groupCount) {
        String name = placement.getGroup();
        if (name.equals(Directories.CATALOG)) {
            loadByLoop[0]++;
            Supplier<VolumeStore<AuditRecord>> audit =
                    once(() -> new VolumeStore<>(name, new AuditFormat(), loop, volumes, () -> historians(name)));
            return new Group(
                    placement,
                    loop,
                    shared,
                    random.nextLong(),
                    () -> new Catalog(founding, loop, resources.background(), hostedGroups, audit.get()));
        }
        Loop own = leastLoadedLoop(placement);
        // Handing work to another thread costs more than it saves, unless that thread would be idle.
        Loop leaders = loadByLoop.length >= 2 * groupCount - 1 ? leastLoadedLoop(placement) : null;
        SplittableRandom seeds = random.split();
        Supplier<BuildingRecords> records = once(() -> new BuildingRecords(name, own, volumes, () -> historians(name)));
        return new Group(
                placement,
                own,
                shared,
                random.nextLong(),
                () -> new ShardService(
                        new Shard(name, own, leaders, shared.transport(), shardHost, seeds.split()),
                        new SharedHistory(
                                new DecisionHistory(
                                        name,
                                        own,
                                        disk,
                                        resources.background(),
                                        HISTORY_MIB,
                                        volumes.unwritten(),
                                        error -> hostedGroups.contained(name, error)),
                                new OtherHistories(name, own, shared.transport(), () -> historians(name)),
                                own),
                        records.get(),
                        own,
                        leaders,
                        resources.background(),
                        hostedGroups.siteRevocations(),
                        room));
    }

    /** For one loop. A node that never holds a group keeps nothing for it. */
    private static <T> Supplier<T> once(Supplier<T> make) {
        List<T> made = new ArrayList<>(1);
        return () -> {
            if (made.isEmpty()) {
                made.add(make.get());
            }
            return made.get(0);
        };
    }

    /** The holders, but for those that an operator has removed while they were down, whom nobody should wait for. */
    private List<String> historians(String building) {
        List<String> holders = new ArrayList<>(hostedGroups.members(building));
        for (Seat seat : hostedGroups.directory().getCoordinatorsList()) {
            if (seat.getLeaving() && !seat.getAwaited() && hostedGroups.heartbeat(seat.getNode()) == null) {
                holders.remove(seat.getNode());
            }
        }
        return holders;
    }

    // A leader does far more than a follower, so leaders are spread first.
    private Loop leastLoadedLoop(Placement placement) {
        int least = 0;
        for (int i = 1; i < loadByLoop.length; i++) {
            least = loadByLoop[i] < loadByLoop[least] ? i : least;
        }
        int rank = placement.getWantedList().indexOf(hostedGroups.self());
        loadByLoop[least] += rank == 0 ? LEADER_WEIGHT : rank > 0 ? LEADER_WEIGHT / 5 : 1;
        return resources.loops().get(least);
    }
}
