# A `when for` counted time in which its sensor recorded nothing

**Found by.** A tester of the rules on real processes.

**How it showed.** A gateway with no backup was down for 95 s. A probe that samples each second showed gas late in that time, and a `when for 120s` unlocked a door 18 s after the gas had fallen.

**Cause.** The outage's first sample takes an offer's lock, which holds later readings back, and after 64 there is no room. A full backlog does the same. The device then kept only its newest value, and
said nothing of the others. The shard saw an unbroken run of readings that fitted.

**Fix.** When a reading that waits for room is passed over, the device reports an overflow of that sensor, and another just before the value that ends the gap. The shard takes each for a gap, which starts timers again.
One at the start would not do: under a lock that lasts, it is logged long before the gap ends. One at the end would not outlast a power cut.

**Tried.** Reporting "no reading" was weighed. It would end a match that may have held throughout, and so fire its rule twice.

**Cost.** Two samples for each gap. It needs the new firmware and cluster version 3. A match that had fired, and that ended and began again within the gap, does not fire again; [the alarm](full-backlog-hides-a-match.md) says that it may have been missed.

**Tests.** `BlindTimeTest.readingsThatFoundNoRoomInAnOutageStartItAgainAndRaiseAnAlarm`, and `SamplesTest.readingsThatFindNoRoomLeaveAGapWithAnOverflowAtEachEnd`.
