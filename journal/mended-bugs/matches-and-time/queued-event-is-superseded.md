# An event was superseded for waiting behind an older one

**Found** by the independent check on real processes. A press that was newer than a `safety` put was recorded as `superseded`, and not served.

**Cause.** The log has one beginning for all the tuples that wait for a rule. Later events joined those if the output was in another building, or after a failover.

**Fix.** `EventDates` gives each event the earliest time at which it can have occurred, and its firing counts from that. Only events that are not known to be newer are superseded along with the foremost.
Comparing them with the command's time was passed over, since a rule's home does not know that time for another building. The independent check no longer allows the case.

**Cost.** Each dated event is superseded in an attempt of its own, which wakes no device. No format changes.

**Test.** `NewerThanSafetyTest#anEventIsServedThoughItWaitedBehindOlderOnes`, of whose twelve cases five failed before.

## After a failover

The log dated only the events that expire. A new leader took any other for as old as its queue, and superseded it. A logged wait now holds the dates of its foremost 64 events, from cluster version 5.
One behind those counts as no newer than the last of them, which is the safe side. Logging every date would make each firing's entry grow with its queue.
`anEventThatNeverExpiresKeepsItsDateThroughAFailover` failed before.

## Long after an outage

The independent check, on an overloaded cluster, had presses superseded by a put in another building that was up to 6 s older. That was three minutes after a power cut.
A queue that had never emptied since an outage still counted as having crossed it, with every later event. Each date now says for itself whether it has.
`anEventFromAfterAnOutageCountsFromItsOwnDateThoughItsQueueIsOlder` failed before. The record fits this cause, but that run was not repeated.
