# Some rare histories of a room got a wrong record

**Found by.** `rouse soak --rooms --from 200001`. Eleven of its 5,000 seeds failed, and other sweeps found a few more. None fired early, or twice without saying so.

## Mended

| seed | cause | fix |
|---|---|---|
| 201522 | A sample from before an outage of all coordinators passed for a watermark, although later ones seem older than it. | It is none. |
| 202780 | A resumption cleared the date at which the timer's match began. | Only the timer starts again. |
| 201924 | A sample that is heard in a pause moved only its own line's watermark, so the verdict still waited at the resumption. | It moves its device's. |
| 202113 | A match had to outlast a boot by a second, in case it was only the reading from before. | A tenth is enough. |
| 202834, 203365, 203478 | The instant between a boot and the first reading shows the old reading, and made a miss sure. | It is as unknown as the gap before it. |
| 203008 | A far sensor had two gaps in a row, from its building's pause and from its own join. Only the last was searched for a match. | They count as one. |
| 204498 | A boot that was heard in a pause moved the watermark and left no gap, so it vouched for the dead time. | It leaves a blind step. |
| 201663 | After an outage of all coordinators, a late line was set beside the forgotten ones only when it ended. | Also when it begins, once it has lasted the rule's time. |
| 300434 | The steady clock misses an outage, so a guessed time reached the present, and later steps had to follow it. A 12 s match seemed to last 3.9 s. | Such steps keep their own times too. A match that is long enough by those may have been missed. |
| 201916, 203494 | A doubt named every alternative that was unheard at any time of a break. | No more are named once those before can fill it. |
| 300627 | The judge took a true break of 0.1 s between two devices for none. | Mended in the judge. |
| 9700508 | The record was true. The judge kept only whether any tuple fitted a `none`, so it saw no change when a second came beside the one that a `get` above takes. | Mended in the judge, which now keeps the tuples. |
| the same lines, beside a late sensor | The shard had the same shortcut. A line's steps kept one tuple, the `get` took it, and a late reading then made a `missed` of a match that never was. | A line keeps one tuple more than the rule takes from its bag. |
| a short jam of the carrier | A detector that missed a question was `silent` until its next heartbeat, 40 s after its jam. A `safety` rule fires past a silent carrier without asking. | A silent device that a rule watches is asked in its windows until it answers. |
| 114 | Below `safety` nobody confirmed a break, so one that a dead detector filled gave a repeat with no flag. The judge excused that. | Every rule asks, and flags what is unanswered. The excuse is gone. |
| 500004 | A gateway answered a probe for a sensor that had said it would go on listening. It had died since, so a false watermark hid the next match. | Such an answer says `presumed` and is no watermark, and the sensor is asked. |
| 500224 | Two late matches were sure misses, although a wiped alternative may have joined them. | A blind line bounds no match. |
| 201663, third rule | A `safety` rule was asking a cut-off detector when all coordinators went down. The next leader left the old steps behind, so it did not fire for the second detector. | The open takeover becomes the first steps of the new timeline. They are logged, so a further outage keeps it too. |
| 400066 | An edit cut short the question to a sound sensor, and the record blamed that sensor. | The doubt is real, and stays. It gives the edit as its cause, and names only devices that are out of touch. `honest-doubt` accepts a doubt with no name at an edit of its rule. |
| three jams that end together | A sure miss was named by its beginning. A late reading then moved that, and the rest was missed again. | The verdict waits for the lines on which the beginning rests. |
| 700130 | A timer ran into an outage of all coordinators, so its match was measured by the date. A power cut lost the age of its end, which was guessed from a sample before the outage. Turning that guess into a date added the outage, and 12 s passed for 50. A date that was behind until the outage did the same. | The date proves nothing. Such a miss is sure only if the lines were seen to hold for the rule's time on the steady clock. A match that really was long now gets `may_have_missed` too, and still its alarm. |

## Wrong guesses

- *Take the outage's length off a guessed time.* In 300434 the log had no length for it, so the step moved by a microsecond.
- *Distrust the date only where the end is a guess.* That would mend 700130, but not a date that jumps, or differs between two leaders. Not built.
- *Any late start beside a forgotten line is a doubt.* A second detector that fitted in an outage then got a false record. It is one only if the match needs the forgotten line.
- *It is no doubt if a match stands at that time.* The forgotten line may have cleared and fitted again, as in 201663.
- *Carry the takeover with its old time.* Readings from the outage seem older than it, and would be squeezed in behind it. It is put before all times instead. Not built.
- *Let an edited rule finish its questions.* The log forgets its steps at the edit, so a failover would then lose the records in silence. Not built.

**Tests.** `OpenMatchBugsTest` has each kind. Several are named by seed, so a change to the generator must first turn them into scenarios.
