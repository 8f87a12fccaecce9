# After an outage, rules wait for a busy counter to calm down

**Found by.** [The promise check](../runs/promise-check-of-0.5.0.md), with `--long`. An [earlier long run](../decisions/testing/independent-check.md) failed in the same way, and was not traced.

**Shows.** Sixteen rules of a building add to one counter, which 32 clients in three buildings use too. From 29 s after an outage of all gateways, 66 of 88 presses were served within 5 s, and after one of all
coordinators 53 of 64. The promise is nine in ten. One rule committed nothing in the 40 s after the gateways had returned, while others took 0.2 s. No event was lost.

**A second run was worse.** With the cores full for half of it, three rules were held back through all four outages, and their presses waited 560 to 677 s. Their attempts said "it keeps failing, and is held back for 564 s".
The manual allows six minutes. Eleven buttons filled up, lost 265 presses, and raised `overflow`. The cluster had not settled 100 s after the load ended, and did so about 65 s later.

**Cause, from the record and by reading.** The outage spends a rule's waste, so the first round that it then loses opens its breaker. If it lost by giving way, the breaker waits until nobody has had to give way
at that bag for 0.5 s. That doubles with each false recovery, up to 7 s. With clients that cross buildings, such a calm is rare. After enough false recoveries it only waits for the waste to be earned back. The attempts end with `budget` ("it keeps having to give way here"), or with `deadline`
and the last thing that they met.

**Evidence.** A shorter run (`--seed 68102 --seconds 10 --lasting far starved-gateways no-gateways --lasting-seconds 40`), once each, on four busy cores. All three passed.

| p99 from a press to its commit, s | far links | after starved gateways | after no gateways |
|---|---|---|---|
| As it is | 18.7 | 7.6 | 17.8 |
| Every device on mains, so that no breaker opens | 10.5 | 1.2 | 0.9 |
| 0.4.1, under its own check, which resets no latches | 7.5 | 11.8 | 1.1 |

So the breaker accounts for the waits after an outage. 0.4.1 also fails through the four outages, once: 76 of 85 presses in time, and a p99 of 210 s. That is milder, but its cores were seldom full and its load differs, so whether this has got worse is unknown. The far links are mostly [then-falls-behind](then-falls-behind.md).

**Not tried.** A rule whose breaker is open could take the counter before it wakes anybody, and would then need no calm at all. It has no test in simulation.
