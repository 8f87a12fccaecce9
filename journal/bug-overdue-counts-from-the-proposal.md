# A part is `overdue` too soon if its commit waited for a majority (open)

**Found by.** The author of the fix for [stage-is-superseded-too-soon](bug-stage-is-superseded-too-soon.md), in a search for others of its kind.

**Showed.** A commit waited 8 s for a majority, and its fan had died. The part showed `overdue` within 8 s of the commit, where its bound is 15 s. It was truly pending, so the alarm is early and not false.

**Cause.** `Pending.dueUs` counts from the time in the decision's fact, which is when it was proposed.

**No fix was tried,** for lack of time. Dating each pending part would cost a fact for most commits. Counting from each new leader's start would clear true alarms at every failover.
A new leader could instead log, once, that the parts of its predecessor's last entries count from its own start, if there was a time without a majority between.

**Test.** `EarlyOverdueTest` is the expected failure.
