# Which of the checks' excuses the promises allow

A reviewer who wrote none of these changes compared them with [the promises](../../docs/reference/promises.md).
The first five have tests. The rest were only read, and none of those was removed or tried without. "Not allowed" means that a broken promise could pass, not that one does.

| Excuse or change | Verdict |
|---|---|
| `safety-stands`: a sample that is no value ends a match, behind a lock too | Allowed: it does so without a lock. `SafetyChecksTest` spoils it. |
| `safety-stands`: an alternative's value is due from when another's left | Was too wide: any passing reading renewed an old match. Now only the value last used does, as [Alternatives](../../docs/reference/rules.md#alternatives) says. Two spoiled records in `SafetyChecksTest` had passed. After a superseded attempt any earlier value still counts. |
| `then-order`: the last write supersedes | Allowed by "`then` keeps its order", and as strict. `StageChecksTest` spoils both orders. |
| The soak's operator acknowledges `dropped` | A stage may wait for a person, but an operator in every long calm could hide other stalls. One now comes only if a run without ends with a `safety` put still owed. Three seeds in `OpenSeedsTest` need it. It has no spoiled record. |
| `honest-doubt`: an `overflow` from a pause | Removed: it excused that device for the whole run. `RoomTruthTest` spoils it. |
| `honest-doubt`: any other `overflow`; a lossy or receiverless device | Not allowed at all times of a run. Only a real silence is a doubt. [Removed](../decisions/testing/four-excuses-removed.md). |
| `honest-doubt`: a quick return, a first join, an edit | Allowed: "if one match cannot be told from two, the outcome says so". |
| `shown-in-time` skips real processes, collisions, crowds and long paths | Not allowed: "a busy radio channel or a slow coordinator does not count as an outage". |
| `no-silent-miss`: one alarm covers all of a rule's matches | Not allowed: an alarm is promised "whenever" a match ends without a commit. [Removed](../decisions/testing/four-excuses-removed.md). |
| `no-silent-miss`: a late record; no alarm from a building that never told its alarms | Allowed: no time is promised, and the second cannot be known. |
| `no-match-forgotten` waits 30 or 90 s | Not allowed: retries are promised within 10 s of an outage's end. The limit on retries covers only failures that a real attempt must test. |
| `match-timing`: `when for` may be 1 s and 2% early | The 2% is allowed by "clocks run at about the right rate". The second is not. [Removed](../decisions/testing/four-excuses-removed.md). |
| `fresh-votes`: a reported stall with no fault, on real processes | Allowed by "Valid at the device". |
| `fresh-votes` takes the cluster's time of proposal, and only lasting contradictions | Not allowed: the 2 s hold for every vote. Judged from [its entry](../mended-bugs/testing/checks-misjudge-a-starved-log.md). [Removed](../decisions/testing/four-excuses-removed.md). |
| Time bounds restart after an outage | Allowed: "the time limits start again". |
| A fault counts against every shard of its site | Not allowed: the condition is a majority of that building's replicas. |
| `enough-committed`: a half, or a twentieth | Not allowed as a check of "nine in ten". It only guards against an idle system. |
| A gentler `--peak`; upgrade tests that always skipped | Removed since. |
| `BatteryRationTest`: 12 s for 5; `UnreadBatchesTest`: 12 batches for 4 | No promise has these numbers. The old limit of the first is an expected failure. |
| `KeptPointTest`: faults 200 ms earlier; seed 9512267 dropped untraced | Not judged: the old cases were not run again. |
| Surviving planted bugs, seeds left out, `once-a-match`, what `no-silent-miss` and `no-match-forgotten` skip, the independent check's other gaps, the drills, `same-answer`, `true-history`, the wired judge, `battery-bound`, `alarms-kept`, and the other changed tests | Not judged. |
