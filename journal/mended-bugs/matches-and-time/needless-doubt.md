# A commit was marked as a possible repeat though its sensors had answered

**Found by** `soak --rooms` 313700482 and 313700689, and `--plant` 413701045, which failed `honest-doubt`.

When a match with alternatives ends, the others are asked whether they have kept it up. Their answer is a watermark. It was lost or ignored in four ways.

| cause | how it is known | fix |
|---|---|---|
| Every new plan cleared all hearings. | A trace of both `--rooms` seeds: the sensor answered, a new plan came 16 and 5 s later, and the next match within 4 s of that. Neither scenario has an edit, so a site that nobody edits has such plans too. | A hearing stays while its name has the same address, unit and points. |
| The answer was logged only with the rule's next step. So a new leader lost it, and so did a new plan if the sensor is in another building. | By reading, and a directed test. | The rule logs its watermarks when the last answer has come. That is one lazy fact for each such end, and no new field. |
| The doubt was fixed as the attempt began. | A trace of 413701045: the sensor answered 1.8 s into a vote of 4.8 s. | Each review during the vote works the doubt out again, as a new attempt would. |
| A question that had been given up was not asked again when its sensor came back from a power cut. | By reading, and a directed test. | A return starts the question anew. |

**The clearing also dropped a real doubt.** It forgot that a sensor was in the middle of a backlog, so its next word passed for a watermark, and the commit had no mark. No seed had shown that.

**Not chosen.**

- Working the doubt out at the decision itself. A sample moves its device's watermark before the rule's review has made a step of it, so a mark could be lost in between.
- Keeping the hearings of another building's bags. This building's plan does not say whether such a name has passed to another unit. A watermark that a rule has logged does stay, since it tells of the unit that had the name then.
- Logging each answer. With hundreds of alternatives that is quadratic. So while one of them is still unheard, a new leader also names the others until it has asked them.

## What cannot be known

Sensor A clears at 10 s and trips again at 12 s. Sensor B sleeps until 15 s.

1. B has seen nothing. There are two matches.
2. B tripped at 9 s, and its frames were lost. There is one.

Up to the decision at 12 s the shard gets the same messages in both runs. It fires, marks the commit and names B, which is healthy in the first run. [The manual](../../../docs/reference/rules.md#matches-in-doubt) now says so.

## The drill `dead-detector`

Its first match was once marked, on overloaded cores. That record was not kept, so this is by reading. The drill reads both detectors, waits, and then trips one, so both had been heard since the match before.
A slow vote cannot be the cause, since the doubt must stand as the attempt begins. What remains is that those words were lost to a new plan or a new leader, or that they came too soon after a rejoin and the question had been given up.
Those are the other three causes. Which it was cannot be told, and the drill was not run again on such cores.

**Tests.** `NeedlessDoubtTest`. Eight of its 13 cases fail without the fixes, and the other five keep a real doubt. The three seeds pass.
