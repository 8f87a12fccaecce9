# One breaker in place of blame

## The problem
`Troubles` blamed each failed round on one of five kinds, shards passed excuses to each other, and `Ration` sentenced a rule with four unexcused failures to wait until its waste was paid.
No news could end a sentence. So each cause that blame lacked was a lock-out: [2.5 hours after a starved gateway](bug-starved-gateway-locks-a-rule-out.md), and 20 minutes for a tenth of the rules [after an overload](bug-gateway-overload.md).

## The design
Two questions are kept apart. `Breaker` keeps the battery table, for one rule and one device, and counts every failure alike. `Culprits` says whether what the last round failed of still ails. The home asks every shard
of the rule that, and hands the highest finding to the breakers. A wrong finding cannot break the table, which `BreakerTest` tries with random findings, and a recovery shortens any wait.

| option | why not, or why |
|---|---|
| A breaker at the home alone | The table is for a device, which rules of many homes share, and only its shard logs what it has cost. Not built. |
| No prices, only a doubling gap up to 80 s | A round of 5 s costs 5,000 to 30,000 µC, so 45 in an hour break the table. Not built. |
| The device's meter in place of prices | It cannot tell a read that committed from one that failed, and says nothing below a day. Not built. So the prices of `Listening` stay. |
| **Breakers at the devices, probes at the culprits** | Chosen. It logs no new field, and keeps the numbers of `hasty`, `wary` and `asks_for_care`, so that a shard of 0.3.0 understands them. |

It is no shorter than what it replaces. What has gone is the excuses, the second account of waste, and the sentence.

## Wrong guesses
- One calm of 1.5 s for every culprit. A rival at every 1.9 s was then met at the end of each gap, and a sensor that sends its readings in batches looked steady between them. Rivals now start at 0.5 s, and such a sensor at 7 s.
- One reserve of 0.09. Three rounds used that up at 1 µA, a false recovery took the one round ahead, and the real one had none. Recoveries now have 0.14.
- Closing at a commit, and binding all lines early for every open breaker. A rule that alternates between a late failure and its `else` then never caught up. Hence the half-open state, and `LateFailures` stays.
- Not waiting for a busy channel. After an overload the backlog keeps it busy, and 6 of 60 rules wait 80 s for that. Letting them try left 3 to 8 held back, some with the reserve gone, and so for longer. They wait.
- Trying a wide round with what is left of a deadline. It failed with a second left. It now waits for the next attempt.

## Wide safety rules
In rough seed 7100216 the votes of 154 dampers need about 4.3 s of 5. One round was late, and the next three began within 90 ms of the last, on a channel full of its releases, and failed too.
A `safety` rule of 16 bags or more now pauses after such a failure as other rules do. The seed holds, but its first round no longer fails, so it does not show that the pause is enough.

## Sweeps, and what is open
- 300 ordinary seeds from 8810001 held, shortly before the last changes and without the check `held-back`.
- Of 24 rough seeds from 8820001, three failed and were not traced: 8820006 and 8820023 with `slow-recovery`, and 8820008 with `shown-in-time`. Seed 8820023 fails without the breaker too.
- In `storm` on seed 4401 the detector, three hops out, spent **0.45** of a day, where the target is 0.25. It spent 0.14 in the half hour of the dead damper, and 0.31 in the half hour of commits. The worst damper spent 0.22.
  No breaker can lower the cost of work that commits.
- A resting cell's heartbeats first passed for stalls, and once excused they hid real ones. A probe now keeps the cell brisk.
