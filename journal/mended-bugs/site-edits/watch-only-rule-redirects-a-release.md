# A rule that only watched changed whose hold another rule released

**Found by.** An independent test of the rule language.

**Showed.** After a `watch only` rule with a `hold` was applied, a live "back to auto" button no longer ended a client's hold.

**Cause.** A `release` without `as` is for the only rule that holds the point, and `HoldOwners` counted the watching rule as one.

**Fix.** The owners of acting rules are settled among acting rules. A watching rule gets the owners that it would have if it acted. An `as` may still name a watching rule, so that such sites keep loading. Two other analyses had the same mistake: a watching rule changed devices' wake groups, and an interlock demanded a choice for a watching `safety` rule.

**Cost.** A release that was redirected changes at the next `apply`.

**Tests.** `WatchingRulesTest`.
