package org.rouse.shard;

import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.rouse.platform.Loop;
import org.rouse.shard.leading.SlowCommits;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.LogEntry;
import org.rouse.shard.proto.SnapshotHeader;
import org.rouse.shard.proto.TookOver;

/**
 * A replica's copy of its leader's steady clock, from which it goes on if it comes to lead. It is never ahead. It is behind by
 * an unknown time if the replica has it only from old entries, as after a power cut.
 */
final class SteadyClock {
    /** Half the least bound of a part, so no leader that wrote the last entry has found such a part overdue. */
    private static final long LAST_ENTRIES_US = 5_000_000;

    private final Loop loop;
    private final BooleanSupplier timesAHold;
    private long offsetUs;
    private boolean hasRun;
    private boolean keptUp = true;
    /** What the date and time were ahead of the steady clock at the last entry. */
    private long wallAheadUs;

    private long lastEntryUs;
    /** The time of the last entry that this replica saw committed soon after it was proposed. */
    private long promptEntryUs;

    SteadyClock(Loop loop, BooleanSupplier timesAHold) {
        this.timesAHold = timesAHold;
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
        lastEntryUs = entry.getSteadyUs();
        if (nowUs() - lastEntryUs < SlowCommits.SLOW_US) {
            promptEntryUs = lastEntryUs;
        }
    }

    /** What was proposed from this time on may have waited for a majority, with no leader left to log how long. */
    OptionalLong slowFromUs() {
        return promptEntryUs == lastEntryUs
                ? OptionalLong.empty()
                : OptionalLong.of(Math.max(promptEntryUs, lastEntryUs - LAST_ENTRIES_US));
    }

    void restore(SnapshotHeader header) {
        offsetUs = header.getSteadyUs() - loop.nowUs();
        keptUp = false;
        hasRun = true;
        wallAheadUs = header.getWallUs() - header.getSteadyUs();
        lastEntryUs = header.getSteadyUs();
        promptEntryUs = lastEntryUs;
    }

    /** The last entry came from a leader that was still at work. */
    void keepUp() {
        keptUp = true;
    }

    /**
     * A new leader's first fact. Version 2 ages holds by an outage, so while one is being timed the length is given as unknown,
     * which 0.2.0 takes for none. Otherwise it is the date's, by which a later leader on 0.2.0 ages events.
     */
    TookOver.Builder takeOver(int clusterVersion) {
        TookOver.Builder fact = TookOver.newBuilder();
        if (keptUp) {
            return fact;
        }
        long byDateUs = loop.wallUs() - nowUs() - wallAheadUs;
        return clusterVersion >= 3
                ? fact.setAfterOutage(true)
                : fact.setOutageUs(timesAHold.getAsBoolean() || byDateUs <= 0 ? -1 : byDateUs);
    }
}
