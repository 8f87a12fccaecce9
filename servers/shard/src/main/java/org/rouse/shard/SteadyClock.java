package org.rouse.shard;

import org.rouse.platform.Loop;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.LogEntry;
import org.rouse.shard.proto.SnapshotHeader;
import org.rouse.shard.proto.TookOver;

/**
 * A replica's copy of its leader's steady clock, from which it goes on if it comes to lead. It is never ahead. It is behind by
 * an unknown time if the replica has it only from old entries, as after a power cut.
 */
final class SteadyClock {
    private final Loop loop;
    private long offsetUs;
    private boolean hasRun;
    private boolean keptUp = true;
    /** What the date and time were ahead of the steady clock at the last entry. */
    private long wallAheadUs;

    SteadyClock(Loop loop) {
        this.loop = loop;
        offsetUs = -loop.nowUs();
    }

    long nowUs() {
        return loop.nowUs() + offsetUs;
    }

    /** An entry that was slow to commit sets nothing back, unless it is the first of a leader, whose clock may be behind. */
    void follow(LogEntry entry) {
        boolean isNewClock = entry.getFactsList().stream().anyMatch(Fact::hasTookOver);
        long shownUs = entry.getSteadyUs() - loop.nowUs();
        offsetUs = hasRun && !isNewClock ? Math.max(offsetUs, shownUs) : shownUs;
        keptUp &= hasRun && !isNewClock;
        hasRun = true;
        wallAheadUs = entry.getWallUs() - entry.getSteadyUs();
    }

    void restore(SnapshotHeader header) {
        offsetUs = header.getSteadyUs() - loop.nowUs();
        keptUp = false;
        hasRun = true;
        wallAheadUs = header.getWallUs() - header.getSteadyUs();
    }

    /** The last entry came from a leader that was still at work. */
    void keepUp() {
        keptUp = true;
    }

    /** A new leader's first fact. Version 2 has no way to say that the length of an outage is unknown. */
    TookOver.Builder takeOver(int clusterVersion) {
        TookOver.Builder fact = TookOver.newBuilder();
        if (keptUp) {
            return fact;
        }
        return clusterVersion >= 3
                ? fact.setAfterOutage(true)
                : fact.setOutageUs(Math.max(0, loop.wallUs() - nowUs() - wallAheadUs));
    }
}
