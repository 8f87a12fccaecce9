# A timed match around a pause can end with no record

**Found by** `soak --rooms`. Three seeds failed `no-silent-miss`, and 70200362 `no-false-miss`, each for a `when for` rule in a building that had been paused. They had four causes.

| Seed | Cause | Fix |
|---|---|---|
| 71001410 | The rule came due in the pause and was edited. The new text inherited the debt in memory alone, and the resume lost it. The match then seemed too short to have been due. | The debt is logged with the rule's mark. Seed 83103833 showed that it must go with the steps too, since the verdict can outlast the mark. |
| 71000890 | The match rested on a reading that the pause had heard, from a sensor that then died. No firing can bind that until the sensor joins, so none began. | After the rule's deadline, or 10 s, it gets one `unreachable` attempt (`LongWaits`). |
| 71002787 | A sensor that was wiped in the pause could not join before the resume, and its reading is dated by the join. A match of 18 s passed for 15.9 s, of the 16 that it needed. | A match that such a reading begins, and that may have lasted its time, "may have been missed". |
| 70200362 | A wipe in the pause hid a break. The rule forgot that gap before the match ended, and took two short matches for a long one that was surely missed. | The gap is kept, and logged, until the match is due or judged. |

Seed 83100560 is of the same kind, with no pause. A timer ran through an outage of all coordinators, which the steady clock misses, and an edit then started it afresh. The old text now
records that it may have missed the match. `HiddenMatchesTest` has the case.

A first guess for 71001410, that the new text found no match at its first review, was wrong.

**Cost.** Two fields in the log, at cluster version 5. A timed rule on one bag logs its steps while they include a resume.

**Tests.** `PausedTimersTest` has each cause, three of them with a failover too. `OpenSeedsTest` plays the seeds.
