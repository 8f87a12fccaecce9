# Three seeds of one room had a wrong record, or seemed to

**Open.** `soak --rooms` found them in 0.4.0. Only the first is the product's error.

| Seed | How it showed | Cause | Test |
|---|---|---|---|
| 10200867 | A match that had committed was also `missed`, with an alarm. | An unheard alternative carried the match on through an outage of all coordinators. The outage dropped the rule's steps and its commit, so the late readings look like a new match. | `HiddenMatchesTest` |
| 10201690 | A "may be a repeat" named a sound sensor as unheard. | The rule matched again just after a break, before that sensor had answered. `HonestDoubt` allows this only if the break was real, and a jammed sensor had filled it. The shard could not know. | `MisjudgedRecordsTest` |
| 10200513 | A `when for 4s` seemed to fire after 2.6 s. | The match had lasted 4.7 s in the room, and 4.1 s since a resume. `MatchTiming` counts from the jammed sensor's rejoining. | None; the seed still fails. |

**Tried** for the first: to count an alternative as unknown wherever its steps are forgotten. The seed still failed, because the
timeline had moved past the match's beginning by the time it ended. The doubt must be noted when the match begins, and logged
with the steps.
