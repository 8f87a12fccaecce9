# A door that counts in another building

## The problem

On a new seed (921, real processes) the worst cell's p99 was 2,949 ms, where others had 550 to 660. At a load of 1.6 the same
cell left 20 firings unserved. I took it for a cell out of airtime. Its record showed one entrance, three hops out, with 3.4 badges
a second. Each firing began 4 ms after the one before was decided, and took 230 ms: a single server, 80% busy.

Rules that take events were already chained, but only if their `when` lines were at home. An entrance
[runs where the campus's counter is](separate-machines.md), so its reader is in another building. I had known of that price and
thought it small. On two ordinary seeds, 43% and 51% of the event firings decided later than 240 ms had queued behind their own rule.

## Options

| | |
|---|---|
| Run such rules at their reader again | The counter is then held across a round trip between shards, which was the worse limit. Not tried again. |
| Guess at home which event each firing takes | No new field, but the home's copy of the bag lags its owner, so a guess can be wrong. Not built. |
| **The owner says what it has bound to take** | One field in an answer that is sent anyway. The owner chains the firings as it does its own. |

A commit's event stays in the home's copy until the owner's change arrives. The rule remembers such events, or it would start a
firing for each, and that one would then sleep through the next real event for up to 50 ms.

`rouse sim`, 300 cells:

| seed | | p99, ms | `admit` p99 | worst cell's p99 | within 1 s |
|---|---|---|---|---|---|
| 921, 20 s | one at a time | 274 | 257 | 1,048 | 99.978% |
| | chained | 270 | 245 | 663 | 100% |
| 51, 60 s | one at a time | 282 | 275 | 734 | 99.998% |
| | chained, with a few other changes to the radio | 275 | 246 | 529 | 99.998% |

## What an independent review found

12,000 seeds and my own tests had passed. The review proved two faults, both of which the old way had prevented by accident.

- **A queue in a store bag lost its order.** After an abort, the new firing reached the owner before word of the dead ones, passed their 12 tuples
  by, and took the 13th. A home's takes in one bag are now chained, so it is dropped with them. `rouse verify` judges the order only of devices' events.
- **A rule that fills its own queue escaped the throttle,** with 247 commits in 19 s against 78. The lagging copy looked like the end of its match.

A rule whose `when` lines span several buildings still has one firing at a time.
