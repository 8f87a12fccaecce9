# Moving a building fired an unchanged rule again

**Found by.** An independent test of edits to a running site.

**Showed.** An edit of `buildings.csv` alone started a fan that a person had stopped. `plan` listed no firing.

**Cause.** A rule that first puts into a store bag runs where it locks once the two are at different sites. Its match stayed behind in the old shard.

**Fix.** The catalog finds the move in [one map of what rules become](../../decisions/site-edits/succession-of-rules.md), asks the old home for the match, timer and rest, and writes them into the new home's plan. Keeping the old home was passed over: the rule would lock across sites, and a restore would choose another home than the backup's. A refusal was passed over, since a rule on the clock may always match.

**Cost.** One more question to each building that loses a rule. The two shards do not install the edit at one moment, so the old home stops firing the rule when it is asked. Without that, a match that fell due meanwhile [fired in both](slow-move-fires-in-both-homes.md).

**Tests.** `MovedRuleTest`.
