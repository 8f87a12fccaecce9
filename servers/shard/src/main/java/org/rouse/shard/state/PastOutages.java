package org.rouse.shard.state;

import java.util.ArrayList;
import java.util.List;
import org.rouse.shard.proto.TookOver;

/** The times that the steady clock has missed, by the date. People are shown the dates of earlier things by these. No timer uses them. */
public final class PastOutages {
    private static final int MOST = 64;

    final List<TookOver> all = new ArrayList<>();

    /** For a time that was logged as it happened. */
    public long missedSinceUs(long steadyUs) {
        return all.stream()
                .filter(outage -> outage.getOutageAtSteadyUs() >= steadyUs)
                .mapToLong(TookOver::getOutageByDateUs)
                .sum();
    }

    /** With no room, the oldest two become one. What lay between them then seems older than it is, and nothing seems newer. */
    void add(TookOver outage) {
        if (outage.getOutageByDateUs() > 0) {
            all.add(outage.toBuilder().clearWallUs().clearAfterOutage().build());
        }
        if (all.size() > MOST) {
            long oldestUs = all.remove(0).getOutageByDateUs();
            all.set(
                    0,
                    all.get(0).toBuilder()
                            .setOutageByDateUs(all.get(0).getOutageByDateUs() + oldestUs)
                            .build());
        }
    }
}
