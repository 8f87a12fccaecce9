# What a rule becomes in an edit

**Problem.** A shard knew a rule by its text's hash, orders by its name, their carrier by its printed lines, and the guard of safety rules by its bags. Each missed other renames, so disabled rules fired, and every renamed rule fired again for a match that it had served.

**Choice.** `RuleSuccessors` pairs the running rules with the new ones, in the catalog and in `plan` alike. It compares rules with their devices under the new names, their aggregates by members, their globs in order, and without owners that are named after rules. The catalog writes the pairs into the plan as its `Inheritance`. A shard moves marks, rests, waits and the tuples of aggregates and loops by it, in the entry that installs the plan.

| Option | Why not |
|---|---|
| Each shard works out the pairs, as it does for devices. | It cannot see another building's renames, and the comparison could never change, since logs must replay. |
| A lasting id for each rule. | A restore compiles the files anew, and would need the ids from the backup. |
| Carry the match of a rule whose store bags or strings are renamed too. | A renamed bag starts from its first tuples, so a rule that had taken its token would never take the new one. Such a rule keeps only its orders, unless [the bag goes with its room](../../mended-bugs/site-edits/renamed-rule-fires-again.md). |
| Carry the match of a renamed rule that raises an alarm. | The alarm under the old name ends, and none would open under the new. It is carried now that [alarms follow a rename](../../mended-bugs/site-edits/rename-clears-a-live-alarm.md). |

**Cost.** An edit that renames a device parses all rules of the buildings that it changes. It waits until they have the version before it. A carried rule keeps no past readings, so a late one from before the edit is judged as after a restore. Before cluster version 5 nothing is carried, and `plan` lists the firings.

**Tests.** `RenamedTwinTest` renames, swaps and restores the names of rooms and templates at random, and compares every firing with an unedited twin's. `-Drouse.renames.seeds=N` runs more seeds.
