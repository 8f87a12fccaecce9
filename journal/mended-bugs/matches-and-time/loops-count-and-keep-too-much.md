# Two ways in which a loop's integral grew too much

Both were leads from [reading](../../runs/last-hunt-before-0.4.1.md), and both were reproduced at the first try.

## A new leader counted two periods for an idle loop

A turn that changes nothing is not logged. So a new leader, or the rule after an edit, counted from the last step, up to two periods. In the scenario `loop`, the valve went to 60 in place of 40.

| option | result |
|---|---|
| Log that a loop has become idle | Judged by reading: a new fact, with a whole life, for at most one period of one integral. |
| Infer from the last entry's time whether the old leader took the turn | A shard at rest logs nothing for 90 s. |
| **The first turn counts one period at most** | Chosen. A count of run hours loses the time by which a failover has delayed a turn. |

## A saturated step committed an old integral

A waiting step was worked out again only if a commit had changed what it would put. At its limit the output is the same for any large error, but the integral is not.
In `LoopInputsTest`, an integral of 40 was stored where 0 was right, and the fan stayed at 40 once the error had gone. The step now also compares its integrals.
