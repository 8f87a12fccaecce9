# An overloaded leader named a healthy sensor as unheard

**Showed.** `campus-peak` with 900 cells in one building (20 s, seed 63101) overloads its leader, which served 54%. With no fault and no election, `honest-doubt` failed in three real runs of three, 7, 6 and 5 times.
The first finding of each run was a `missed` attempt marked `may_have_missed`, which named the rule's second sensor. That sensor never changes. [Earlier runs](../../runs/health-system-in-turns.md) had shown the same.

The build was `a6a2618af`, and no other check failed. 0.4.1 passed its own checks on the same files. One finding was: "purge:b01/c225/lab-2 names b01/c225/lab-2/hood as unheard, and nothing kept it from being heard".

A match that ends untried is surely `missed` only once its other lines have been heard past its end. So the leader asks their devices, and names them after a wake period and 10 s. That time could be used up by the leader itself, in two ways.

| cause | how it is known | fix |
|---|---|---|
| A leader that was short of time [sent no question that could wait](../../decisions/rules/match-timeline.md), but the question's time ran. After 15 s of overload it blamed a sensor that it had never asked. | By reading, and `BusyLeadersDoubtTest`, which gives the same record on the virtual clock. | A question waits only while a device that works could still answer it: until its last 10 s, or not at all if the device will not be called. |
| The time was judged by the present clock, while the answer could lie in the leader's queue. | Likewise. | It is judged by how far the leader has read, as a gateway's silence is. A `safety` rule, and a firing that waits for a bridge, keep the present clock. |

The record was wrong, and the check is unchanged. A sensor that is asked and stays silent is named as before.

**Not chosen.** None of these was built.

- Stopping the question's time during an overload. The record would wait without bound, and each match is owed a result in 30 s.
- Saying that the leader was short of time, and naming nobody. That is true, but leaves a doubt which one frame settles.
- Always asking at once. Holding questions back was part of what kept an overloaded leader's commits up. A vote of the rule's next round answers a question for nothing.

**Cost.** An overloaded leader now calls a sensor that has not been heard for a wake period after such a match. `ShardBenchTest` still passes at twice and eight times the leader's capacity.

**Real runs.** On the same site and seed, `7476bc8b2` [passed every check in three runs of three](../../runs/the-final-code-of-0.5.0.md#one-overloaded-building). In turns with it, `a6a2618af` failed 8 and 2 times, and one run gave no result.
Both served about 54%, at about 8,400 µC a firing. The p99 of `smoke` rose from 320 to 440 ms to 510 to 596, which was not traced to this mend or to another.

**Not shown.** The real runs kept no records, so the share of each cause is unknown. The runs on separate machines were not repeated.

One simulation with the fix, of `LongShortageTest`'s coordinators at a ninth of their needs and with the fault taken off the record, passed `honest-doubt` and the three time limits. Two of its 302 doubts still named a hood, which the check accepted and which were not traced.
It failed `fresh-votes` twice and `shown-in-time` 119 times, which that test does not judge. The same run without the fix was not finished, so there is nothing to compare these with.
