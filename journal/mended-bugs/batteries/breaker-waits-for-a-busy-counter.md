# After an outage, rules wait for a busy counter to calm down

**Found by.** [The promise check](../../runs/promise-check-of-0.5.0.md), with `--long`. An [earlier long run](../../decisions/testing/independent-check.md) failed in the same way, and was not traced.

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

So the breaker accounts for the waits after an outage. 0.4.1 also fails through the four outages, once: 76 of 85 presses in time, and a p99 of 210 s. That is milder, but its cores were seldom full and its load differs, so whether this has got worse is unknown. The far links are mostly [then-falls-behind](../../open-bugs/then-falls-behind.md).

## In simulation

`BusyCounterTest` has eight rules on one counter, and clients that count in two of three buildings. A gateway is starved for 40 s, and then it or the coordinators are down for 40 s.
With a gateway that ran a tenth of the time, quick wires and patient clients, all was served. It took 3%, distant devices, slower wires and hurried clients to show the fault.

The waste came from the starved gateway, and was real, so it is still charged. What kept the rules out afterwards was that their rounds went on failing. Of the 202 that were lost at the counter after a probe, in five runs:

- 150 had been chained on a client, which then gave way in another building. They fell with it, with their devices awake.
- 52 gave way themselves. A wait behind the breaker had cost the rule its age and its head start, so it was younger than every client.
- They and others took 381 later firings of their rules along. Those were recorded last, so the *button* was blamed, and it always seemed to recover.

So the calm was needed only because the round that followed it was the weakest in the building.

## How it was mended

- A transaction that has met its breaker queues where it would have rested on another's undecided claim. That is a wait for an older branch, or it makes a younger one give way, as any other does.
- It still looks as the youngest while it waits, so that its looks push nobody aside. Once it may go, and before it wakes anybody, it gets its age back.
- It then needs no calm among its equals, so that is deleted. It still waits out `safety`, which age does not beat, and so the doubling stays.
- After a lost late step it binds early, as before. That now ends with its next commit, unless a line had failed. Otherwise it would hold the counter across the radio for ten minutes.
- A firing that falls with an earlier one of its rule names no culprit. A bag in doubt is named as a rival's, where it was nothing.

Presses served within 5 s, of the 80 from 20 s after the outage, and in brackets the clients' p99 in ms. Each is one run.

| Down; allowance; wire | as it was | only no calm | all but the queueing | all, but early for ten minutes | **all** |
|---|---|---|---|---|---|
| Gateway; 6 µA; 10 ms | 80 (1,012) | 80 (1,012) | 80 (714) | 80 (2,281) | 80 (733) |
| Gateway; 1 µA; 10 ms | 40 (4,084) | 61 (2,299) | 80 (2,134) | 77 (3,876) | 80 (1,012) |
| Coordinators; 1 µA; 10 ms | 80 (1,225) | 80 (2,426) | 70 (377) | 80 (2,289) | 80 (311) |
| Gateway; 1 µA; 5 ms | 74 (1,623) | 51 (697) | 71 (180) | 80 (3,213) | 80 (287) |
| Coordinators; 2 µA; 20 ms | 76 (3,493) | 80 (3,541) | 80 (2,975) | 78 (4,596) | 80 (2,630) |

The longest wait fell from 44 s to 2.4 s. Deleting the calm alone was worse than nothing: some presses were never served, and one run broke `battery-bound`. The age was not measured by itself.
With the button blamed, a rule with three presses beside a `safety` rival was not served in the 12 s after that had stopped. It now is, within a second.

## Why it was over six minutes

By reading, since that run's record lists no rounds. Six minutes is the price of one round of 5 s, for a rule that fails alone. `Breaker.waitUs` multiplies the price by the number of rules and kinds of request whose
breakers are open at the device. It adds the round before if that is unpaid, and the firings that failed together, and doubles all while the culprit ails. Clients fail on the same devices in that check, and two sharers are enough for 564 s.
The battery table needs that, so the manual was wrong, and is corrected.

## What is left

- Once a device's waste is over 0.14 of a day, two failed tries in a row still cost such a wait, whoever wasted the rest. A try can still lose to an older transaction if its radio takes over 300 ms, and a new leader's first try binds late.
- These figures are from simulation alone.
