# Two checks for what a leader keeps to itself

## The problem

A leader has a second copy of the shard's state, and much that is in neither copy: branches, triggers and loops. Each author decided what to log for the next leader, and nothing tested the decision.
`ReplicaComparison` compares only committed replicas, by their snapshots. `lifecycle.txt` lists only stored fields. A review found two omissions by reading, so there were likely more.

## The leader against its drained log

| option | result |
|---|---|
| Compare the two states' snapshots | Judged by reading. Snapshots are made from the same copy constructor as a leader's state, so a field that this forgets is missing on both sides. |
| **Compare every field by reflection, but for a list** | Chosen. A new field is compared unless someone gives a reason. |

A first survey of 60 seeds found 14 fields that differ. Two were an artefact of how a rule's past is stored. The rest are caches, counts that matter only within a term, observers, and news for the leader that logs a fact.
It did not find `looselyDated`, since those seeds have no failover after such a sample. 20 seeds took 110 s of processor time on 0.4.1 and 111 s with the check, in one run each on a busy machine.

## Scenarios with a disturbance after each entry

| where to play them | result |
|---|---|
| The whole simulation | Not tried. Each run would first found a cluster, and the radio would move every time. |
| The shard's `TestCampus` | Its devices have no outputs or holds, and its plans are written by hand. |
| **The firmware of `rouse test`, under a log and a gateway that can change leaders** | Chosen. A scenario is a text file in the two languages that users know. A run takes about 40 ms. |

A failover and a snapshot differ on purpose. In one the old leader never hears of the entry, and in the other it has told everyone. failover-loses-exempted shows only in the second.

Wrong first tries:

- Every entry counted. A long hold logs five empty entries a second, so one scenario had 379. A run of empty entries now counts as one, which leaves 17.
- The long hold's bug did not show, because the bench's firmware never reported that a hold had begun. It now runs `LateHolds`, as a device does.
- Holds and alarms were noted only before each step, so a delay of a second looked like one of a minute.
- A rename there and back would have needed no new names in the steps. But state that stays under its old name would then pass.

## What they found

| finding | state |
|---|---|
| [failover-loses-exempted](../../mended-bugs/holds-and-stages/failover-loses-exempted.md) | Mended |
| [failover-ends-a-long-hold](../../mended-bugs/holds-and-stages/failover-ends-a-long-hold.md) | Mended |
| [rename-ends-an-exemption](../../mended-bugs/holds-and-stages/rename-ends-an-exemption.md) | New, and mended |
| rename-misses-a-waiting-event | New, and mended. A rule with an `alarm` line raised `missed` when its room was renamed, though its event still waited. `Trigger.bequeath` compared the events with their devices' names. |
| [A new leader counts two periods for an idle loop](../../mended-bugs/matches-and-time/loops-count-and-keep-too-much.md) | Mended |
| `rouse test` refused `expect alarm dropped`, `exempted` and `hold-ended` | Mended |
| `blocked` is counted once more after a failover or a rename | Listed. It is the same alarm. |
| After a rename in two buildings, a rule can wait 2 s, since "no such bag" is believed for a second | Listed. It is late, and a `safety` rule says so. |
| A loop takes a turn at once under a new leader or name | Listed |

Not covered: the radio, wired equipment, Raft itself, an outage of all coordinators, two disturbances in one run, and the catalog's part of an edit.
