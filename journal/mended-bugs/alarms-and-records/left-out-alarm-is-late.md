# A status could lack the alarm of a commit

**Found by** `left-out-is-told` in `checks/independent`, once, on cores that were all busy. A status that was asked for 0.9 s after a commit had no alarm `left-out`.

**Cause.** That record was not kept. Reading found two lags, and a directed test shows each.

- `left-out` was a condition that the leader noticed at its next look, which comes each second and at each status. It was logged in a later entry than its commit.
- A status shows a listing of the alarms, which is made at a look and used once all that was then in the log is committed. After 250 ms it answers with the listing before. So behind a slow log it could also lack the alarm of an `alarm` line that had committed.

The promise allows neither.

**Fix.** The leader logs the alarm in the same entry as the command that is left out. And each alarm that an entry opens, changes or closes goes into the committed listing as that entry commits, before its client is answered. No logged field is new.
If the device is in another building than the commit's home, its alarm opens when that building logs the outcome.

**Not chosen.** A whole look or listing at each such commit. Each takes time in proportion to all alarms, so the loss of many cells would have cost their square. Waiting longer for the log would leave a stalled building with no status at all.

**Tests.** `AlarmWithItsCommitTest` stalls the log the moment that the client has its answer. Four of its six cases fail without the fix, and two show that no alarm comes early.
