# After an outage, an unknown badge kept a known one out

**Found by** an independent test of [the fix for old events](../holds-and-stages/old-event-undoes-a-safety-put.md), which caused it for events that have no match.

**Showed.** An unknown badge lay in its reader's bag while all coordinators restarted. A known badge was then `superseded` by an older `safety` put to the door, which was in another building. It showed in ten of ten rules on real processes.

**Cause.** The unknown badge's wait is logged, and an outage marks it. For a marked wait, any `safety` put in another building counts as newer unless it was dated before. Later events joined that wait, and shared its mark.

**Fix.** The mark does not count for an event that the present leader has dated itself, since no outage lies within one leader's time. Logging a second wait for such events was passed over, as it needs a new format.

**Cost.** None in formats. If the leader changes again while such an event still waits, the mark counts again, which is the safe side.

**Tests.** `OldWorkTest#aPressThatWaitedThroughAnOutageMakesALaterOneNoOlder`, whose three cases across buildings superseded the new press before, and the case of this name.
