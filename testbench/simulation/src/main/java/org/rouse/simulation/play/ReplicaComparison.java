package org.rouse.simulation.play;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.rouse.shard.ReplicaContents;
import org.rouse.shard.state.ShardState;

/**
 * Throws if two replicas differ after the same entry. Some have started from a snapshot and some have replayed the log, so this finds
 * what a snapshot leaves out, and any fact whose effect depends on more than the log. It also throws if a leader's own state differs from
 * the committed one once its log is drained.
 */
public final class ReplicaComparison {
    private static final int EVERY_SO_MANY_ENTRIES = 16;
    private static final int LINES_SHOWN = 12;

    private final Map<Place, ReplicaContents> first = new HashMap<>();
    private boolean begun;

    /** A log that was lost can use an index again. */
    private record Place(String building, long index, int entryHash) {}

    /** It compares nothing until now, since a large site would take too long. */
    public void begin() {
        begun = true;
    }

    void applied(String building, long index, byte[] entry, Supplier<ReplicaContents> contents) {
        if (begun && index % EVERY_SO_MANY_ENTRIES == 0) {
            ReplicaContents own = contents.get();
            ReplicaContents other = first.putIfAbsent(new Place(building, index, Arrays.hashCode(entry)), own);
            if (other != null && !other.equals(own)) {
                throw new IllegalStateException(
                        "two replicas of " + building + " differ after entry " + index + ": " + difference(own, other));
            }
        }
    }

    void appliedOwn(String building, ShardState committed, Supplier<Optional<ShardState>> leaders) {
        if (begun) {
            leaders.get()
                    .flatMap(state -> StateComparison.difference(state, committed))
                    .ifPresent(difference -> {
                        throw new IllegalStateException(
                                "the leader of " + building + " differs from its drained log at " + difference);
                    });
        }
    }

    private static String difference(ReplicaContents one, ReplicaContents other) {
        List<String> ones = one.toString().lines().map(String::strip).toList();
        List<String> others = other.toString().lines().map(String::strip).toList();
        int line = Math.max(0, Arrays.mismatch(ones.toArray(), others.toArray()));
        return around(ones, line) + " against " + around(others, line);
    }

    private static String around(List<String> lines, int line) {
        return String.join(
                " ",
                lines.subList(Math.max(0, line - LINES_SHOWN / 2), Math.min(lines.size(), line + LINES_SHOWN / 2)));
    }
}
