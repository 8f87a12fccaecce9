# One record for each rule

**Problem.** What the log knew of a rule lay in six maps and a set. Ten classes each went through some of them, for a snapshot, a backup, a restore, a rename, a removal, a pause, an outage or a turn of the clock.
A new field had to be taught to each, and a forgotten one showed only as a bug.

**The design.** `RuleState` has the fields, and a method for each of those events beside them. `RuleStates` finds a record by its rule's id, and applies facts. Stored facts and images keep their formats.

| choice | why |
|---|---|
| A rule with nothing to remember has no record | A replica from a snapshot must equal one from the log, and a snapshot has only what is known. A record for each rule of the plan would allow references, but facts also name rules that have left. |
| Snapshots and backups list rules by id | Before, each map had the order of its own history. One map cannot have that, and replicas must agree. |
| The timeline stays with the leader | It is derived. The record has the logged steps from which the next leader makes it again. |

**Phases.** A stored phase (idle, timing, due, firing, served) was considered for the leader, and left. A late reading can turn any phase into any other, so each review has to work it out anyway.
That result is now a type, `MatchTrigger.Need`, apart from the acting on it. It did not shorten the class.

**Size.** The records take 149 lines more than the code that they replace. The gain is one place, and not fewer lines.

**For the speed work.** Every change of a bag reaches a rule through `Trigger.noteChange`, so a test of whether it can change the answer belongs there. `MatchHistory.needsTheLog` alone decides whether a timeline is logged.

## What the record has, in 0.5.0

| Part | Tells the next leader |
|---|---|
| Mark | That a match stands, since when, and whether it has fired |
| Past | The recent changes of each line, to set a late reading beside |
| Rest, moment | When it last fired, for `at most every` and for times of day |
| Cascade | How many firings in a row have set it off |
| Superseded tuples | Which events it must pass over |

From that and the bags, the leader's `shard.firing.Trigger` works out the rule's matches at their true times, and then its
phase: idle, timing, due, firing or served.
