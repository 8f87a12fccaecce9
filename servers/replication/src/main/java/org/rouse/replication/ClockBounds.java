package org.rouse.replication;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.rouse.replication.proto.Append;
import org.rouse.replication.proto.ClockBound;

/**
 * How far on the leader's machine's clock can be, measured by a round trip. An entry shows only how far on it is at least, since it may have
 * lain in a socket for any time. But a member's report was sent before the leader read it, so what that clock showed then is an upper bound.
 * A term's clock goes on from an earlier term's, or from behind it, so a bound holds for later terms too. No safety of the log rests on it.
 */
final class ClockBounds {
    private static final int MOST_TERMS = 32;

    private final TreeMap<Integer, ClockBound> byTerm = new TreeMap<>();
    private int lastUnmeasuredTerm;

    void note(ClockBound bound) {
        byTerm.put(bound.getTerm(), bound);
        if (byTerm.size() > MOST_TERMS) {
            byTerm.pollFirstEntry();
        }
    }

    void hear(int term, Append append) {
        if (!append.hasClock()) {
            lastUnmeasuredTerm = term;
        } else if (append.getClock().getTerm() > 0) {
            note(append.getClock());
        }
    }

    /** For a member whose report, sent at that time of its loop's, was read at this time of this one's. */
    ClockBound forReport(long sentUs, long readUs) {
        Map.Entry<Integer, ClockBound> newest = byTerm.lastEntry();
        if (newest == null) {
            return ClockBound.getDefaultInstance();
        }
        ClockBound own = newest.getValue();
        return own.toBuilder()
                .setAskedUs(sentUs)
                .setMostUs(own.getMostUs() + readUs - own.getAskedUs())
                .build();
    }

    Optional<Replica.ClockReading> of(long term) {
        return Optional.ofNullable(byTerm.floorEntry(Math.toIntExact(term)))
                .map(Map.Entry::getValue)
                .map(bound -> new Replica.ClockReading(bound.getAskedUs(), bound.getMostUs()));
    }

    boolean areGivenIn(long term) {
        return term > lastUnmeasuredTerm || byTerm.containsKey(Math.toIntExact(term));
    }
}
