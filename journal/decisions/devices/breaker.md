# One breaker in place of blame

## The problem
`Troubles` blamed each failed round on one of five kinds, shards passed excuses to each other, and `DeviceBudget` sentenced a rule with four unexcused failures to wait until its waste was paid.
No news could end a sentence. So each cause that blame lacked was a lock-out: [2.5 hours after a starved gateway](../../mended-bugs/batteries/starved-gateway-locks-a-rule-out.md), and 20 minutes for a tenth of the rules [after an overload](../../open-bugs/gateway-overload.md).

## The design
Two questions are kept apart. `Breaker` keeps the battery table, for one rule and one device, and counts every failure alike. `FailureProber` says whether what the last round failed of still ails. The home asks every shard
of the rule that, and hands the highest finding to the breakers. A wrong finding cannot break the table, which `BreakerTest` tries with random findings, and a recovery shortens any wait.

| option | why not, or why |
|---|---|
| A breaker at the home alone | The table is for a device, which rules of many homes share, and only its shard logs what it has cost. Not built. |
| No prices, only a doubling gap up to 80 s | A round of 5 s costs 5,000 to 30,000 µC, so 45 in an hour break the table. Not built. |
| The device's meter in place of prices | It cannot tell a read that committed from one that failed, and says nothing below a day. Not built. So the prices of `AwakeTime` stay. |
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
- Of 24 rough seeds from 8820001, three failed and were not traced: 8820006 and 8820023 with `slow-recovery`, and 8820008 with `shown-in-time`. Seed 8820023 fails without the breaker too. All three pass since [the work on the worst links](../radio/worst-links.md), and `WideRulesTest` keeps them.
- In `storm` on seed 4401 the detector, three hops out, spent **0.45** of a day, where the target is 0.25. It spent 0.14 in the half hour of the dead damper, and 0.31 in the half hour of commits. The worst damper spent 0.22.
  No breaker can lower the cost of work that commits.
- A resting cell's heartbeats first passed for stalls, and once excused they hid real ones. A probe now keeps the cell brisk.

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### After failures

Each rule has a **breaker** at each of its devices. Clients that name the same bags count as one rule. A device cannot tell a read that committed from one that failed,
so its shard prices each failed round by how long it kept the device locked. That **waste** is paid off at a tenth of a day's allowance in each hour.

The breaker opens when three rounds in a row have failed, whatever the cause, and the device's waste is over 0.04 of a day. The rule then wakes nobody, and **probes** the culprit of its last failure, in whichever building that is:

| the culprit | has recovered when |
|---|---|
| A gateway that is down or stands still | its heartbeats have been on time for 2 s. |
| A gateway or shard that is short of processor time, or a cell too busy for a vote | it has had room for 2 s. `manual` and `safety` do not wait for that. |
| A silent device | it has been heard, 2 s ago. |
| A device whose vote came late | it answers a ping within a second. After two slow answers it is pinged every 20 to 80 s. |
| A rival | no more urgent transaction has used the bag for half a second. In a store bag only `safety` counts, and those that are older than the rule. [The rule then takes the bag first](../../mended-bugs/batteries/breaker-waits-for-a-busy-counter.md). |
| A restless reading | it has been steady for 2 s. One that only has to fit a pattern may move inside it. |
| A late line, such as an `if` on a counter | it can be bound. It is now bound before anybody is woken. |
| Events that a device has kept through a power cut, against a `none` | the point's `expires_s` has passed since the first refusal. |

The rule is tried as soon as its culprit has recovered. If that round fails too, those times double, up to 7 s.
Meanwhile each attempt is recorded, with `unreachable`, `nok` or `budget`, and names the culprit. After a commit the rule goes on probing, but does not wait, until the waste is paid off.

The table outranks any probe:

| the probe finds | a round goes |
|---|---|
| that the culprit has recovered | at once, while it would leave the waste within 0.14 of a day. Past that, the rule may be one round ahead of its payments. |
| nothing, as when the deadline is too short | every 5 s, while it would leave the waste within 0.09. Past that, when the last is paid for: at the default allowance, 36 s for a quick round and six minutes for one of 5 s. |
| that the trouble lasts | when the last is paid for twice, or the waste is down to 0.04. |

Rules that keep failing on one device take turns, and urgent ones go first. A try with half as much time again as any that failed does not wait, and an edited rule starts afresh.
A smaller allowance lengthens the pings' gaps and the payments in proportion, and `rouse check` warns of it. Breakers and waste are logged once a second while they change, so a new leader goes on from them.

A sensor's offers that serve no part are nobody's attempt, so its gateway books them. They may cost a fortieth of a day's allowance at once,
which is about a hundred, and as much again in each hour. Each one that is used pays for a few more. Past that the sensor only reports, and a rule that it sets off asks for its vote. While the log is slow, the same goes for votes that a device gives at a wake call.

### Limits

- A sensor's own reports are outside the table, since the room causes them. Once they are a day ahead of the allowance, it reports at most every 2 s.
  Such a report holds 8 samples. It reports faster while more than that wait, if they are of several points or it has a lock. One point that changes
  more than about twice a second can fall behind, by up to 40 s or so, and then loses readings.
  A sensor that a `safety` rule names is exempt: it reports promptly whatever that costs, and its `battery` alarm says how long it will last.
  Give a restless sensor a `deadband`.
- A rule can wait for over 10 s after its trouble has ended if nothing but a round could show that, or if false recoveries have used up what may be wasted. At 0.3 µA a few rounds do that, and each then takes from 12 minutes to two hours to pay for.
- A new leader hears each level again within a few firings. It tries a rule that was waiting out a trouble once more.
- A gateway that starts or takes over knows nothing of wasted offers, so each device may waste another fortieth of a day on them.
- When a rule is slowed by a device in another building, it goes on trying every second or two, and each try is recorded as an abort with `budget`. None of them wakes a device.
