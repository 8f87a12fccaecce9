# A `safety` rule in another building saw fewer of an aggregate's values

**Found** by reading `Controls.priorities`, which knows only its own building's rules. In simulation, 300 changes in 15 s gave 194 updates if the `safety` reader was elsewhere, and over 270 if it was local.

**Fix.** An aggregate that another building reads is not paced. That costs a commit for each change, whatever the reader's priority. Its updates still run as `normal` work.

**Test.** `AggregateReadersTest#itFollowsEachReadingWhereverTheRuleRuns`.

## Two suspicions that were no bugs

- One broken probe leaves its whole device out of an aggregate, under the alarm `fault`, as the manual says. `AggregateReadersTest` has the case.
- Just after a move, a transaction that takes from a bag does not queue its put into that bag. `PutAtAnotherSiteTest` has the case.
