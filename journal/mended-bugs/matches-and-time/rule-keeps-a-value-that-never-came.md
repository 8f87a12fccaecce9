# A rule kept an aggregate's value that never came

**Found by** reading, while mending [the same view in another building](far-rule-sees-an-old-aggregate.md).

**Shows.** One room cools down as another warms up, so the count of warm rooms stays at 1. A rule that wants the first room cold and a count of 1 matches, and does not fire until some later change.

**Cause.** Between the two readings the rule was shown the count that was due, 0. The bag never changed, so nothing reviewed the rule when that view was dropped.

**Fix.** `AggregateBag` has the rules reviewed when it drops a view that differs from its bag.

**Test.** The scenario `aggregate-keeps-its-value`.
