package org.rouse.shard;

import java.util.OptionalLong;
import org.rouse.platform.Loop;
import org.rouse.shard.leading.SlowCommits;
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

    /** Coordinators' dates may differ by this and still be right. */
    private static final long DATES_AGREE_WITHIN_US = 1_000_000;

    private final Loop loop;
    private long offsetUs;
    private boolean hasRun;
    private boolean keptUp = true;

    private long lastEntryUs;
    private long lastEntryWallUs;
    /** The time of the last entry that this replica saw committed soon after it was proposed. */
    private long promptEntryUs;

    SteadyClock(Loop loop) {
        this.loop = loop;
        offsetUs = -loop.nowUs();
    }

    long nowUs() {
        return loop.nowUs() + offsetUs;
    }

    /** An entry that was slow to commit sets nothing back, unless it is the first of a leader, whose clock may be behind. */
    void follow(LogEntry entry) {
        boolean isNewClock = false;
        for (int index = 0; index < entry.getFactsCount(); index++) {
            isNewClock |= entry.getFacts(index).hasTookOver();
        }
        long shownUs = entry.getSteadyUs() - loop.nowUs();
        offsetUs = hasRun && !isNewClock ? Math.max(offsetUs, shownUs) : shownUs;
        keptUp &= hasRun && !isNewClock;
        hasRun = true;
        lastEntryUs = entry.getSteadyUs();
        lastEntryWallUs = entry.getWallUs();
        if (nowUs() - lastEntryUs < SlowCommits.SLOW_US) {
            promptEntryUs = lastEntryUs;
        }
    }

    /** How long ago the entry was proposed. After a restart only the date can tell, so this takes the longer of the two. */
    long sinceUs(LogEntry entry) {
        return Math.max(nowUs() - entry.getSteadyUs(), loop.wallUs() - entry.getWallUs());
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
        lastEntryUs = header.getSteadyUs();
        lastEntryWallUs = header.getWallUs();
        promptEntryUs = lastEntryUs;
    }

    /** The last entry came from a leader that was still at work. */
    void keepUp() {
        keptUp = true;
    }

    /** The same, and it had come by this time of the loop's. So the wait for its commit, which may have outlasted its leader, is not lost. */
    void keepUpSince(long receivedUs) {
        offsetUs = Math.max(offsetUs, lastEntryUs - receivedUs);
        keepUp();
    }

    /** A new leader's first fact. */
    TookOver.Builder takeOver(int clusterVersion) {
        TookOver.Builder fact = TookOver.newBuilder().setAfterOutage(!keptUp);
        long missedUs = (loop.wallUs() - lastEntryWallUs) - (nowUs() - lastEntryUs);
        return !keptUp && clusterVersion >= 5 && missedUs > -DATES_AGREE_WITHIN_US
                ? fact.setOutageByDateUs(Math.max(0, missedUs)).setOutageAtSteadyUs(lastEntryUs)
                : fact;
    }
}
