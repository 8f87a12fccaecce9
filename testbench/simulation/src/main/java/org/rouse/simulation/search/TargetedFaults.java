package org.rouse.simulation.search;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.scenario.Fault;

/**
 * The faults of one run. Times count from time 0, and messages are named by words from {@link MessageWords}.
 *
 * @param roomChangesUs when every sensor leaves the range that the workload reads, or zero
 */
record TargetedFaults(List<Strike> strikes, List<Weather> weather, long roomChangesUs) {
    static final TargetedFaults NONE = new TargetedFaults(List.of(), List.of(), 0);

    /** Whom a strike can name, besides a node, a device, or a building for its leader. */
    static final String SENDER = "sender";

    static final String RECEIVER = "receiver";
    static final String BOTH_LEADERS = "both leaders";

    enum Fate {
        ARRIVES,
        LOST,
        DELAYED,
        LAGS,
        STALLS,
        REPEATED
    }

    enum Blow {
        NONE(null),
        /** The leader goes on talking to other shards and to gateways, but its log no longer commits. */
        DEPOSE(null),
        /** The site is applied with a rule more, which follows other buildings' bags and never matches. */
        EDIT(null),
        KILL(Fault.Action.KILL),
        WIPE(Fault.Action.WIPE),
        PAUSE(Fault.Action.PAUSE),
        ISOLATE(Fault.Action.ISOLATE),
        JAM(Fault.Action.JAM);

        final Fault.@Nullable Action action;

        Blow(Fault.@Nullable Action action) {
            this.action = action;
        }
    }

    /** The first message with all these words from that time on meets this fate, and {@code afterUs} later the blow falls. */
    record Strike(long fromUs, String words, Fate fate, Blow blow, String whom, int afterUs, int forMs) {}

    /** A share of the messages with these words meets this fate: for so long from the first, or with zero until the first strike. */
    record Weather(long fromUs, int forMs, String words, double share, Fate fate) {}
}
