package org.rouse.shard;

import java.util.ArrayDeque;
import java.util.List;
import org.rouse.shard.leading.StaleVotes;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.LogEntry;
import org.rouse.shard.proto.StaleVote;

/**
 * The stale votes that a replica must report if it comes to lead: those of entries that it saw committed late, and of which no later
 * entry shows that their own leader saw them committed. Each entry says how many were still uncommitted before it.
 */
final class UnreportedVotes {
    private record Late(long entry, StaleVote vote) {}

    private final ArrayDeque<Late> late = new ArrayDeque<>();
    private long entries;

    /** The entry was proposed this long ago. */
    void follow(LogEntry entry, long agoUs) {
        entries++;
        while (!late.isEmpty()
                && isFromAWorkingLeader(entry)
                && late.getFirst().entry < entries - entry.getUncommitted()) {
            late.removeFirst();
        }
        StaleVotes.among(entry.getFactsList(), entry.getSteadyUs(), agoUs)
                .forEach(vote -> late.add(new Late(entries, vote)));
    }

    /** A recovery's entry is made while no leader runs, so nobody has reported what came before it. */
    private static boolean isFromAWorkingLeader(LogEntry entry) {
        return entry.getFactsList().stream().noneMatch(Fact::hasMending);
    }

    List<StaleVote> all() {
        return late.stream().map(Late::vote).toList();
    }

    void restore(List<StaleVote> votes) {
        late.clear();
        votes.forEach(vote -> late.add(new Late(entries, vote)));
    }
}
