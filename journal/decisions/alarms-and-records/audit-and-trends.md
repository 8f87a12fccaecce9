# Keeping the audit and the trends

**The problem.** One real building's 220 loops made 7.3 decisions a second, which would push an operator's override out of the 256 MiB [history](audit-trail.md) in two and a half days. No reading was kept unless a rule had read it.
A surveyor asks for years of the one and months of the other.

**The design.** Every replica derives both from the committed facts, so nothing more is logged or sent, and no commit waits. Records stay in memory until the next snapshot, since a replay would give them again. They are then written as one
*volume*, on the lane of the disk that the snapshot takes next. So there is no timer and no open file, and a building at rest writes nothing. Eight volumes are merged into one, up to 16 MiB.
A volume names the log entries that it covers, and a member that started from another's snapshot fetches whatever covers its gap.

| question | chosen | not chosen, and why |
|---|---|---|
| Where is the audit? | In files beside the log. | In the replicated state, where six years would be in every snapshot. |
| How do members agree? | Equal records are one, so volumes may overlap and copying is a union. | Numbered records, as the history has. That needs a counter in the state and a cluster version to start at. A forced recovery gives numbers out again, so the history is deleted whenever a log is, which an audit must never be. |
| How does a restore bring it back? | Through a shard's log, after asking which records are there already. | Copying files, which would need a quorum protocol of its own. |
| Which transactions count as people's? | Those with a reason or a high priority, or that touch a device. | All of a token's. A building takes thousands a second from programs, and the audit is never given up, so a work queue would stop every node in time. |
| When does a volume expire? | When both the date and the steady clock say so. | By the date. A clock that is set ten years on would delete everything. |
| How fine is time? | 100 ms, since ages are rounded on the radio anyway. | 1 ms, which by arithmetic costs most of a byte more for each sample. |
| How does a brief hold end, with no fact? | Its commit stores "then this value, after so long", and any later value cancels that. | A sample dated in the future. A renewed hold could not take it back. |
| How does a query find a value that is weeks old? | Each value is repeated once a day. | Searching back, which reads every volume and loses the value when the oldest expires. |

**Measured,** on eight cores of a machine with a load average of 120 to 220, so the times are pessimistic.

| what | result |
|---|---|
| `TrendBenchmark 100`: a week of one building of 2,860 sensors, 60 million random steps of a temperature in hundredths | 2.33 bytes a sample, in 14 files |
| A week of one point in 15-minute rows, about 20,000 samples, files in memory | 77 and 81 ms; 406 ms for the first query of the process |
| The same of the busiest point, with 300,000 samples | 314, 155 and 87 ms in turn |
| `campus-peak --cells 42 --buildings 2 --seconds 200 --seed 8101`, real processes, a profile of the three coordinators' fourth minute | 1.2% of their processor time: 1.0 on the loops and 0.2 in the background |

That run has the peak's rate in each building. It was starved of processor time at its start, so it says nothing of the p99.

**What the models found.**

- `SeededTrendsTest` compares trends with the devices' own record. A sensor that had no power showed its last value. Its gap was dated back to when it was last heard, and a later "it is ok" from a change of health ended that gap. A gap
  that is known in hindsight now has a length, and overrules what lies in it.
- The same test got a reading twice. A member that starts from a snapshot repeats every value, and that reminder stood between two copies of one sample, so they were not seen to be one.
- A backup first failed while any leader lacked some of the audit. `ForcedRecoveryTest` showed that a lone survivor then cannot be backed up at all. It is now taken, with a warning.
- A store counted as lacking until it was told how its member had started. A founder that replays its whole log is told nothing, so it lacked for ever.

**Left.** The reason for a token that is revoked at a site whose line is down does not reach the catalog. The audit may show, on some members, commits that a forced recovery has since undone. Both were mended after the second reading, below. `LastingAuditTest#whatAForcedRecoveryUndidIsMarkedInTheAuditOfTheMembersThatReturn` shows the second.

## What a second reading found

| fault | mend | set aside |
|---|---|---|
| `rouse audit DEVICE` showed a limit alarm but not who acknowledged or shelved it, since actions and alarms each had their own test of a name. | One test for both. | |
| The history expired by the date alone, so a clock set ahead deleted it. | Each block has the building's steady time, and both clocks must agree. | |
| A member that found an older file damaged as it started still called itself whole, on the word of its newest file. | An unreadable file together with a hole in the entries counts as a loss. | Counting any unreadable file: each crash in a write would then warn. |
| A member that returned after a forced recovery showed undone commits as committed. | The recovery's action holds the time of the last entry that was kept, and a search marks the records between. It says "may", since leaders' clocks differ. | Deleting them: devices may have acted on them, and no other record of that is left. |
| A person's `put` on a store bag with no reason was not audited. | The command line marks its transactions as sent by hand. | An allowance for each token: nobody could say which transactions are kept. A stock reason: it would pass for one where a setpoint needs it. |
| The reason for a revocation at a cut-off site was dropped. | The barred token carries it to the catalog. | |
