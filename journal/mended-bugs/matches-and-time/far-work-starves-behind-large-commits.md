# Large commits in one building shut out work from the others

**Found by** the tester of [the fix that caused it](../holds-and-stages/safety-waits-behind-a-flood.md), on real processes. No release has it.

**Showed.** Forty `comfort` clients kept writing 50 KB each in a building. Three of six small `manual` transactions from another building aborted there after 5 s, as "too busy". Before that fix they took up to 0.6 s.

**Cause.** One limit on the log's uncommitted bytes served the building's own transactions and other buildings' branches. The first wait in a queue, and take all room as soon as it is free. The second are turned away and ask again, so they nearly always found it full.

**Fix.** Branches from other buildings have a limit of their own, and it turns away only large requests. The same transactions now take up to 0.4 s.
A first try let in a branch that outranked the queue. That still starved one in 22, since a transaction that is turned away once gives up its rank.

**Cost.** Twice as many bytes can be ahead of a `safety` commit. Short requests from afar that read large tuples are paced only at their homes.

**Tests.** `SafetyFirstTest.longTransactionsDoNotShutOutOneFromAnotherBuilding`, which failed before.

**Untraced.** With ten clusters on four cores, a transaction from afar still aborted once, just after the building's leader had changed: "the shard of b does not answer" for 6 s, while 333 large ones committed there.
A run before this fix had the same words. A home [took a late answer for silence](../replication-and-overload/far-work-is-unanswered.md).
