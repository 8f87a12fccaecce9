# A part is `overdue` too soon if its commit waited for a majority

**Found by.** The author of the fix for [stage-is-superseded-too-soon](stage-is-superseded-too-soon.md), in a search for others of its kind.

**Showed.** A commit waited 8 s for a majority, and its fan had died. The part showed `overdue` within 8 s of the commit, where its bound is 15 s. It was truly pending, so the alarm is early and not false.

**Cause.** `PendingParts.dueUs` counted from the time in the decision's fact, which is when it was proposed.

**Fix.** `SlowCommits` logs `PartsDated` (cluster version 3), and a dated part counts from that date. A part is dated only once.
A leader dates the parts of an entry of its own that took a second or more to commit.
A new leader dates the parts that it did not see committed within a second, if they were proposed in the last 10 s of the log. No bound is under 10 s, so these had no alarm when the log ended.

**Not chosen.** Dating each pending part would cost a fact for most commits. Counting from each new leader's start would clear true alarms at every failover.

**Cost.** At most one fact for each slow entry, and one for a change of leader. If the old leader had committed a part and its successor had not heard so, the alarm is late by the time between them.

**A wait of under a second** is not logged, so a part with no date now counts from a second after its proposal. The alarm is up to 1 s late and never early. A leader could be exact from memory for its own commits,
but its successor would then take the alarm back for that second.

**Left.** By the code, and not tested: a wait is not logged in a paused shard, or for a part that was proposed more than 10 s before the last entry of a leader that never committed it.

**Tests.** `EarlyOverdueTest`.

## From a snapshot, or behind a prompt entry

A leader that had a slow commit only from a snapshot showed it `overdue` 10 s after the commit. There were three causes:

- The snapshot did not say that a date was owed. Its header now does, from cluster version 5.
- A prompt entry hid a slow one before it, though it had been proposed too early to have the date. Only a later one counts now.
- A new leader looked back 5 s. It now looks back 10 s, which is still under every bound.

`InheritedOverdueTest` shows it. Two tries with a paused shard showed nothing early.
