package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rouse.messages.Release;
import org.rouse.platform.VirtualClock;
import org.rouse.replication.Replica;
import org.rouse.shard.leading.StaleVotes;
import org.rouse.shard.proto.LogEntry;
import org.rouse.shard.proto.TookOver;

/** The leader's clock shows the loop's time, unless a test says otherwise. */
class SteadyClockTest {
    private final VirtualClock loop = new VirtualClock(0);
    private final SteadyClock clock = new SteadyClock(loop);

    @Test
    void whatAnEntryLayUnreadForIsLoggedAsLostTime() {
        follow(entry(), 120);

        assertThat(takeOver().getAfterOutage()).isFalse();
        assertThat(takeOver().getMayHaveLostUs()).isEqualTo(120_000);
    }

    @Test
    void aNewLeadersFirstEntryThatLayUnreadForLongIsAnOutageUntilAPromptOneComes() {
        follow(entry(), 1);
        LogEntry.Builder first = entry();
        first.addFactsBuilder().getTookOverBuilder();
        follow(first, 2_000);
        assertThat(takeOver().getAfterOutage()).isTrue();
        assertThat(clock.sinceUs(first.build())).isEqualTo(2_000_000);

        follow(entry(), 1);
        assertThat(takeOver().getAfterOutage()).isFalse();
    }

    @Test
    void withNoRoundTripNeitherTheTimeNorAnAgeIsKnown() {
        LogEntry entry = entry().build();
        clock.follow(entry);

        assertThat(takeOver().getAfterOutage()).isTrue();
        assertThat(clock.sinceUs(entry)).isEqualTo(StaleVotes.UNKNOWN_US);
    }

    /** A timer that began on the leader's clock would otherwise end early by all the drift of its term. */
    @Test
    void aCopyDoesNotRunAheadOfALeaderWhoseClockIsSlower() {
        for (int hour = 0; hour < 100; hour++) {
            loop.advance(3_600_000_000L);
            long shownUs = loop.nowUs() - loop.nowUs() / 10_000;
            clock.bound(new Replica.ClockReading(loop.nowUs(), shownUs + 1_000));
            clock.follow(entry().setSteadyUs(shownUs).build());

            assertThat(clock.nowUs()).isBetween(shownUs, shownUs + 1_000);
        }
    }

    private LogEntry.Builder entry() {
        return LogEntry.newBuilder().setSteadyUs(loop.nowUs()).setWallUs(loop.wallUs());
    }

    private void follow(LogEntry.Builder entry, long afterMs) {
        clock.bound(new Replica.ClockReading(loop.nowUs(), loop.nowUs()));
        loop.advance(afterMs * 1_000);
        clock.follow(entry.build());
    }

    private TookOver.Builder takeOver() {
        return clock.takeOver(Release.NEWEST_VERSION);
    }
}
