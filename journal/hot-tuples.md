# Hot tuples: chain, do not queue

## The problem

A firing holds its devices for 60 to 300 ms of radio. Fifty rules that count on one device's tuple, 20 times a second
between them, cannot each have it alone for that long. The same holds, more mildly, for a door that sees three badges a
second.

## Options

1. **Abort and retry on conflict.** It livelocks. Not built.
2. **Queue by rank** (commit 7bb5485): nobody aborts, but each user pays a round trip.
3. **Batch:** bind all who wait, ask them together, decide them together. One slow or dead device holds the whole batch,
   and a newcomer waits for the next. Not built, since the next option contains it.
4. **Chain:** bind each newcomer on top of the undecided ones as if they will commit, ask at once, decide in order. The
   gateway merges the hot device's parts into frames by itself. If one link lets go, those behind it bind again.

`rouse sim`, one run each, with no violations:

| | hot-tuple (seed 21, 60 s): p50 / p99 | served | worst device, days | campus-peak (42 cells, seed 12, 40 s): p99 / max | `admit` p99 |
|---|---|---|---|---|---|
| queue | 33.5 s / endless | 1,279 of 1,353 | 0.75 | 334 / 1,377 ms | 256 ms |
| **chain** | **119 / 333 ms** | all | 0.22 | **306 / 718 ms** | 208 ms |

## Deadlock

The design admitted a transaction at its shards in ascending order, with a special rule for late lines. Variables flow
in the order of the lines, not of the shards, so that would have needed a second way to bind. Instead a transaction
chains only on older ones, and an older one that is blocked by a younger makes it give way after a short wait. That one
rule covers shards, late lines and priorities. `model/` checks it.

Other shards' late lines are bound before the home's. Otherwise a building's counter would be held while the campus
census is leaderless, and one failover would stall every door on the campus.

## What went wrong

- The wait before a younger one gives way was at first 300 ms for anything with devices. Forty opposed pairs across two
  shards then managed 53 commits in 4 s. One that has woken nobody now gives way after 5 ms, and all 80 commit.
- A device took the later parts of a chain while the first one's frame was lost, and then had no room for the first.
- When the head of a door's chain aborted, each of the eleven behind it doubled the rule's pause: 55 s in all.
- Chaining on a prepared branch whose home had died spread the outage to every other bag of the newcomer.
- Two rules waiting for one missing tuple woke each other, by letting go, for ever and inside one turn of the loop.

Only the first was found by the shard's own tests. Three were found by reading the code for the model, and the pause
by the independent check.
