package org.rouse.shard;

import java.util.OptionalLong;
import org.rouse.platform.Loop;
import org.rouse.replication.Replica;
import org.rouse.shard.leading.SlowCommits;
import org.rouse.shard.leading.StaleVotes;
import org.rouse.shard.proto.LogEntry;
import org.rouse.shard.proto.SnapshotHeader;
import org.rouse.shard.proto.TookOver;

/**
 * A replica's copy of its leader's steady clock, from which it goes on if it comes to lead. Entries show how far on that clock is at least,
 * and the copy goes by those, so it is never ahead. Round trips show how far on it is at most. The copy has kept up only while the two are
 * close. Otherwise, as after a power cut or when entries lay unread, the time that it has lost is logged as an outage.
 */
final class SteadyClock {
    /** Less than the least bound of a part, so no leader that wrote the last entry has found such a part overdue. */
    private static final long LAST_ENTRIES_US = 10_000_000;

    /** Coordinators' dates may differ by this and still be right. */
    private static final long DATES_AGREE_WITHIN_US = 1_000_000;

    /** The most time that a change of leader may lose without logging an outage. */
    private static final long MOST_LOST_US = 500_000;

    private final Loop loop;
    /** How far the leader's clock is ahead of the loop's, at least. */
    private long offsetUs;
    /** And at most. */
    private OptionalLong mostOffsetUs = OptionalLong.empty();

    private boolean hasRun;

    private long lastEntryUs;
    private long lastEntryWallUs;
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

    long lastEntryUs() {
        return lastEntryUs;
    }

    /** The tighter of two bounds is kept, unless entries have since shown it wrong. A copy that has run ahead is set back. */
    void bound(Replica.ClockReading most) {
        long newUs = most.shownUs() - most.atUs();
        long oldUs = mostOffsetUs.orElse(newUs);
        mostOffsetUs = OptionalLong.of(oldUs < offsetUs ? newUs : Math.min(oldUs, newUs));
    }

    /** An entry that was slow to commit sets nothing back, unless it is the first of a leader, whose clock may be behind. */
    void follow(LogEntry entry) {
        boolean isNewClock = false;
        for (int index = 0; index < entry.getFactsCount(); index++) {
            isNewClock |= entry.getFacts(index).hasTookOver();
        }
        long shownUs = entry.getSteadyUs() - loop.nowUs();
        long heldUs = Math.min(offsetUs, mostOffsetUs.orElse(offsetUs));
        offsetUs = hasRun && !isNewClock ? Math.max(heldUs, shownUs) : shownUs;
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

    /** The last entry had been made by this time of the loop's. So the wait for its commit, which may have outlasted its leader, is not lost. */
    void madeBy(long madeUs) {
        offsetUs = Math.max(offsetUs, lastEntryUs - madeUs);
    }

    /** For a leader that is still at work, but whose clock cannot be measured. */
    void takeOnTrust() {
        mostOffsetUs = OptionalLong.of(offsetUs);
    }

    /** At most how long ago the entry was proposed, or {@link StaleVotes#UNKNOWN_US}. The date can add to that, but proves no duration. */
    long sinceUs(LogEntry entry) {
        if (mostOffsetUs.isEmpty() || mostOffsetUs.getAsLong() < offsetUs - MOST_LOST_US) {
            return StaleVotes.UNKNOWN_US;
        }
        long latestUs = loop.nowUs() + Math.max(offsetUs, mostOffsetUs.getAsLong());
        return Math.max(latestUs - entry.getSteadyUs(), loop.wallUs() - entry.getWallUs());
    }

    /** What was proposed from this time on may have waited for a majority, with no leader left to log how long. */
    OptionalLong slowFromUs() {
        return promptEntryUs == lastEntryUs
                ? OptionalLong.empty()
                : OptionalLong.of(Math.max(promptEntryUs, lastEntryUs - LAST_ENTRIES_US));
    }

    void restore(SnapshotHeader header) {
        offsetUs = header.getSteadyUs() - loop.nowUs();
        hasRun = true;
        lastEntryUs = header.getSteadyUs();
        lastEntryWallUs = header.getWallUs();
        promptEntryUs = header.hasSlowFromSteadyUs() ? header.getSlowFromSteadyUs() : lastEntryUs;
    }

    /** A new leader's first fact. */
    TookOver.Builder takeOver(int clusterVersion) {
        long lostUs = hasRun ? mostOffsetUs.orElse(Long.MAX_VALUE / 2) - offsetUs : 0;
        TookOver.Builder fact = TookOver.newBuilder();
        if (Math.abs(lostUs) <= MOST_LOST_US) {
            return clusterVersion >= 6 ? fact.setMayHaveLostUs(Math.max(0, lostUs)) : fact;
        }
        long missedUs = (loop.wallUs() - lastEntryWallUs) - (nowUs() - lastEntryUs);
        return missedUs > -DATES_AGREE_WITHIN_US
                ? fact.setAfterOutage(true)
                        .setOutageByDateUs(Math.max(0, missedUs))
                        .setOutageAtSteadyUs(lastEntryUs)
                : fact.setAfterOutage(true);
    }
}
