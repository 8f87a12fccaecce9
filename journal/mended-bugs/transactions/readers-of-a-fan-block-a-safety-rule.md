# Readers of one fan held up a `safety` rule

**Found by** a trial of 0.3.0.

**Showed.** 5,000 clients that read one fan held a `safety` rule up for 5 to 10 s. It showed on four cores, and not on six.

**Cause.** That trial has not failed since [credits](../../decisions/overload/credits.md) came in. With 5,000 readers for 8 s on four cores, a rule took up to
0.4 s, both before and after the fix below. But reading `Admission` showed two ways in which lesser users of a device still went first:

- A `safety` transaction that has waited for a tuple looks again without its head start. It queued behind every reader.
- A lesser one that has been retried for 30 s ranks as older. `safety` was chained behind it, and waited for its slowest device.

**Fix.** `safety` passes the lesser branches in a queue, whatever their rank. With its head start it makes an older lesser holder give
way after 500 ms, and is itself made to give way only after 2 s. A strict order of priorities was passed over, since a busy `safety`
rule would then starve the others.

**Cost.** A long-retried round that needs over 500 ms can be sent back by `safety`, and wakes its devices again.

**Tests.** `SafetyFirstTest.aSafetyRequestThatHasWaitedForATuplePassesTheReadersOfItsFan` and
`aLesserHolderThatRanksAsOlderHoldsUpSafetyForHalfASecond`. The trial is `checks/bugs/run safety-waits-behind-a-flood:readers`.
