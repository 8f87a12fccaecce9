# Some rare histories of a room still get a wrong record (open)

**Found by.** `rouse soak --rooms --from 200001`. Eleven of its 5,000 seeds failed. None fired early, or twice without saying so.

The causes are by reading the stories, and were not traced in the code.

| seed | history | result | likely cause |
|---|---|---|---|
| 201663 | A `none` line comes to hold in a jam, and is heard only after all coordinators were down. The other line had ended by then. | No record of a timed `safety` match | That test looks only at a late line that has ended, and this one still holds. |
| 202834 | A reading is taken in an outage, and its sensor then loses power. | A sure `missed` inside a match that had fired | The reading's age is lost, and the guess puts it after the match. |
| 201916, 203494 | One detector boots and fits, after the other has cleared. | The flag names both | The sound one had not been asked since its last sample. |
| 300434 | A sensor loses power inside an outage of all coordinators. | No record | Its guessed time pushes later steps on. |
| 203478, 203365 | A sensor comes back from a power cut with another reading, while the other line changed. | A sure `missed` that never was | Its old reading is taken to have stood through the blind time. |
| 204498 | A carrier loses power, and boots in a pause. | A `repeat` alarm for two real matches | Likewise. |

**Four of the eleven are mended,** which leaves seven of those 5,000. The sweep was not run again afterwards.

| seed | cause | fix |
|---|---|---|
| 201522 | A sample from before an outage of all coordinators passed for a watermark, although later ones seem older than it. | It is none. |
| 202780 | A resumption cleared the date at which the timer's match began. | Only the timer starts again. |
| 201924 | A sample that is heard in a pause moved only its own line's watermark, so the verdict still waited at the resumption. | It moves its device's. |
| 202113 | A match had to outlast a boot by a second, in case it was only the reading from before. | A tenth is enough. |

**Tests.** `OpenMatchBugsTest` has each, the open ones as expected failures. Seven are still named by seed, so a change to the generator must first turn them into scenarios.

**One more, with no test yet.** Of 5,000 histories with jams alone, one had two sure `missed` records for one match of `(1 or 2) and 3`, a `safety` rule. Sensor 1 fitted from 30 to 36 s, sensor 2 from
12 to 18 s and from 54 to 60 s, and sensor 3 from 48 to 66 s. They were jammed from 20, 26 and 50 s, all until 68 s. It was not traced.
