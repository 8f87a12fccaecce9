# Some rare histories of a room still get a wrong record (open)

**Found by.** `rouse soak --rooms --from 200001`. Eleven of its 5,000 seeds failed. None fired early, or twice without saying so.

The causes are by reading the stories, and were not traced in the code.

| seed | history | result | likely cause |
|---|---|---|---|
| 201522 | Two sensors show the same value for 6 s while all coordinators are down. | No record | The outage drops the rule's steps, and the test for a forgotten line does not see a join on a value. |
| 201663 | A `none` line comes to hold in a jam, and is heard only after all coordinators were down. The other line had ended by then. | No record of a timed `safety` match | That test looks only at a late line that has ended, and this one still holds. |
| 202780 | A timer runs into an outage of all coordinators, which ends in a pause. | No record of a `safety` match | |
| 201924 | A timed match on two points of one device lies within a pause. | `blocked`, but no record | |
| 202113 | A fired match ends and begins again while its sensor has no power, and ends 0.9 s after the boot. | No record | A sensor tells of its boot before its reading, so a match that outlasts a boot by under a second is passed over. |
| 202834 | A reading is taken in an outage, and its sensor then loses power. | A sure `missed` inside a match that had fired | The reading's age is lost, and the guess puts it after the match. |
| 201916, 203494 | One detector boots and fits, after the other has cleared. | The flag names both | The sound one had not been asked since its last sample. |
| 300434 | A sensor loses power inside an outage of all coordinators. | No record | Its guessed time pushes later steps on. |
| 203478, 203365 | A sensor comes back from a power cut with another reading, while the other line changed. | A sure `missed` that never was | Its old reading is taken to have stood through the blind time. |
| 204498 | A carrier loses power, and boots in a pause. | A `repeat` alarm for two real matches | Likewise. |

**Tests.** `OpenMatchBugsTest` has each as an expected failure. Seven are still named by seed, so a change to the generator must first turn them into scenarios.
