package org.rouse.coordinator.catalog;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Heartbeat;
import org.rouse.coordinator.proto.Seat;

/** Notices when the shards' loads, as their leaders report them, have called for other leaders for a whole minute. */
final class LoadWatch {
    private static final long LOOK_EVERY_US = 5_000_000;
    private static final int LOOKS = 12;

    /** Bytes of log a second: about a hundred firings. Below that a node is nearly idle, however uneven the spread. */
    private static final long LEAST_LOAD = 50_000;

    private static final double LEAST_GAIN = 0.2;

    private final CatalogHost host;
    private final Map<String, Long> sums = new HashMap<>();
    private int looks;
    private long nextLookUs = Long.MIN_VALUE;

    LoadWatch(CatalogHost host) {
        this.host = host;
    }

    /** The mean loads of that minute, or null if the leaders should stay. */
    @Nullable
    Map<String, Long> look(Directory directory, long nowUs) {
        if (nowUs < nextLookUs) {
            return null;
        }
        nextLookUs = nowUs + LOOK_EVERY_US;
        Map<String, Long> loads = reported(directory);
        if (!callsForMoves(directory, loads)) {
            startAfresh();
            return null;
        }
        loads.forEach((group, load) -> sums.merge(group, load, Long::sum));
        if (++looks < LOOKS) {
            return null;
        }
        loads.replaceAll((group, load) -> sums.getOrDefault(group, 0L) / LOOKS);
        startAfresh();
        return callsForMoves(directory, loads) ? loads : null;
    }

    static Directory withLoads(Directory directory, Map<String, Long> loads) {
        Directory.Builder next = directory.toBuilder();
        next.getShardsBuilderList().forEach(shard -> shard.setLoad(loads.getOrDefault(shard.getGroup(), 0L)));
        return next.build();
    }

    private void startAfresh() {
        looks = 0;
        sums.clear();
    }

    private static boolean callsForMoves(Directory directory, Map<String, Long> loads) {
        Directory loaded = withLoads(directory, loads);
        long busiest = LeadsByLoad.busiest(loaded);
        return busiest >= LEAST_LOAD && LeadsByLoad.busiest(LeadsByLoad.spread(loaded)) <= busiest * (1 - LEAST_GAIN);
    }

    private Map<String, Long> reported(Directory directory) {
        Map<String, Long> loads = new HashMap<>();
        for (Seat seat : directory.getCoordinatorsList()) {
            Heartbeat beat = host.heartbeat(seat.getNode());
            if (beat != null) {
                beat.getLeadsList().forEach(lead -> loads.merge(lead.getGroup(), lead.getLoad(), Math::max));
            }
        }
        return loads;
    }
}
