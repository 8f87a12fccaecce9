# Small rule words, health and alarms

**Problem.** Hospital sequences written as a controls engineer would write them needed "any detector", "refuse this
badge", "replace this setpoint" and "the lead fan is dead". None could be said, and a dead sensor looked healthy for
ever. The commit path was already the riskiest code, and a rule's printed text is its identity.

**Approach.** Each word becomes lines that the shard already binds, one effect a line, so locking, logging and most of
`rouse verify` needed no new case. The options below were weighed on paper unless a figure is given.

| word | becomes | rejected |
|---|---|---|
| `rd any` | an `rd` and `or` lines; a firing reads one | One rule a device fires once for each detector. One line with many bags breaks everything that asks a line for its bag. Locking all of them lets one dead detector stop the rule. |
| `else` | for each `if`, a second course that reads the same tuples and holds the opposite `if` | Deciding "false" on the leader and then running `else` commits on a reason that may have passed. |
| `set` | `drop` (a take, or an absence) and `put` | `get` and `put` waits for ever for a setpoint that was never made. A replacing put needs new conflict rules. |
| `at most every` | the time of the last commit, in the decision itself | A timer in the leader is lost at a failover. |
| `alarm` | a put on a built-in bag, kept by rule and text with a count | A real bag grows by one for each firing of a flapping rule. |
| `for device` | a loop of its own | Letting a plain `for` match devices too would change existing rules. |

**Health** is one store bag for each building, changed by a logged fact. One bag for the campus would put a shard in
every other shard's path; one for each device could not answer "is any device faulty". Quiet counts from the log's
newest sample, since a leader's own memory would let frequent elections keep a dead device healthy. That alone makes a
whole cell silent after a gateway outage, so there is a state `unreachable`, and a device is blamed only once its cell
has been served for ten minutes.

**Heartbeats** reuse the numbered sample that tells a device's condition, so they need no new delivery logic. I took
that to make them free. It did not, three times:

| what happened | how it showed | change |
|---|---|---|
| Every idle device now had an unlogged sample during an outage, and each ping restarted its reports | 170 s of unavoidable time in an hour of pings, against 1.5 s before and a limit of 3.6 s | A heartbeat rides on other frames without listening: 5.9 s |
| It was retried like a reading that a rule waits for | the same test | Its own slow schedule, which passes |
| Twelve single tries over three bad hops all fail too often | one false `silent` in a simulated day of 133 devices, which would be 300 a day on the campus | Three copies from the fourth try: none in six days |

Five minutes of quiet would notice a death sooner, at twice the cost. A device that a rule needs is found silent within
seconds anyway, so the heartbeat only bounds how long an unused one hides.

**Out of service** is settled when the site expands, which keeps it out of the shard. A glob left with no device is a
mistake, because an empty `rd all` would be true and a dropped safety rule would be quiet.

**What verify cannot see.** The record has no line for a change of health. So reads of it, and the final bag, are held
against the faults, `silent` is never called wrong, and the alarms that clear by themselves are covered by tests only.
