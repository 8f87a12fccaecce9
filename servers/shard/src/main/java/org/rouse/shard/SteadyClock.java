package org.rouse.shard;

import java.util.OptionalLong;
import org.rouse.messages.VotingTime;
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
    /** Less than the least bound of a part, so no leader that wrote the last entry has found such a part overdue. */
    private static final long LAST_ENTRIES_US = 10_000_000;

    /** Coordinators' dates may differ by this and still be right. */
    private static final long DATES_AGREE_WITHIN_US = 1_000_000;

    /** Less is drift, or the time that a change of leader loses. */
    private static final long LEAST_JUMP_US = 100_000;

    private final Loop loop;
    private long offsetUs;
    private boolean hasRun;
    private boolean keptUp = true;

    private long lastEntryUs;
    private long lastEntryWallUs;
    /** How far the entries' dates have jumped forward. They are ahead by that much, unless they were behind before. */
    private long dateAheadUs;
    /** The time of the last entry that this replica saw committed soon after it was proposed. */
    private long promptEntryUs;

    /** When it last saw a slow commit. No entry that was proposed before that can have the commit's date. */
    private long slowCommitUs = Long.MIN_VALUE;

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
        boolean isAfterOutage = false;
        for (int index = 0; index < entry.getFactsCount(); index++) {
            isNewClock |= entry.getFacts(index).hasTookOver();
            isAfterOutage |= entry.getFacts(index).getTookOver().getAfterOutage();
        }
        long jumpUs = (entry.getWallUs() - lastEntryWallUs) - (entry.getSteadyUs() - lastEntryUs);
        if (isAfterOutage) {
            dateAheadUs = 0;
        } else if (hasRun && Math.abs(jumpUs) >= LEAST_JUMP_US) {
            dateAheadUs = Math.max(0, dateAheadUs + jumpUs);
        }
        long shownUs = entry.getSteadyUs() - loop.nowUs();
        offsetUs = hasRun && !isNewClock ? Math.max(offsetUs, shownUs) : shownUs;
        keptUp &= hasRun && !isNewClock;
        hasRun = true;
        lastEntryUs = entry.getSteadyUs();
        lastEntryWallUs = entry.getWallUs();
        if (nowUs() - lastEntryUs >= SlowCommits.SLOW_US) {
            slowCommitUs = nowUs();
        } else if (isNewClock || lastEntryUs >= slowCommitUs) {
            slowCommitUs = Long.MIN_VALUE;
            promptEntryUs = lastEntryUs;
        }
    }

    /**
     * How long ago the entry may have been proposed. After a restart only the date can tell, and that proves no duration. So the wait then
     * counts as too long for any vote, and includes the jumps that may have put the entry's date ahead.
     */
    long sinceUs(LogEntry entry) {
        long byDateUs = loop.wallUs() - entry.getWallUs();
        return Math.max(
                nowUs() - entry.getSteadyUs(),
                keptUp ? byDateUs : Math.max(byDateUs + dateAheadUs, VotingTime.OLDEST_VOTE_US));
    }

    boolean hasKeptUp() {
        return keptUp;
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
        promptEntryUs = header.hasSlowFromSteadyUs() ? header.getSlowFromSteadyUs() : lastEntryUs;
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
