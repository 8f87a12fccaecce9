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

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### Conflicts

Each transaction has a **rank**, which is the time at which its match began or its client asked. Priority gives a head start:
30 s for `safety`, 10 s for `manual` and 2 s for `normal`. "Older" below means earlier in rank. A retry keeps its rank. A
transaction that has had to wait for a tuple or a device loses it, so that looking again pushes nobody aside. It has its head start again on news of the
device. A `safety` one is the first to look, and has its head start again as soon as a look finds that all its lines can be met.

A tuple that comes to a store bag, and meets the lines of a waiting `safety` transaction, is kept from takers of lower priority until that one has come for it, or has been
found stuck on something else. That lasts 500 ms at most. A bag remembers 16 such waiters at a time, and tries up to 200 tuples for each.

A transaction does not queue behind an older one that it conflicts with. It is **chained** to it: it is bound as if the older
one will commit, put to the vote at once, and decided after it. So a hundred rooms that command one fan need only a few frames
to that fan. If the older one lets go, the younger binds again, unless all it wanted of the shared device was to command an actuator, and the older one made or ended no hold there.

- Up to 56 parts can be chained on one device. That limit is halved each time a chain on the device breaks, and grows by one with each commit.
- Up to 12 firings of a rule that takes events can be under way, if all its `when` lines are in one building. They commit in the order of their events.
  An abort takes those behind it along. So after one that woke devices the rule runs a single firing, and one more for each commit.

In a store bag the order of the tuples counts too. So two puts conflict unless their tuples are equal or differ in length, and a line conflicts with the
taker of an older tuple that it would have chosen. Takers of like tokens do not conflict.

A search that gives up an older choice also holds its **dead ends**: the patterns for which it ran out of tuples, or for which a tuple stood in the way of a `none`. A put or a take
that would open one comes after it. Choices that failed in earlier rounds, as all do before an `else`, are played again before the commit, and their dead ends are held too. If one would now
go otherwise, the transaction starts its search again. An `else` takes nothing for the lines above its `if`. So where those name a bag again below a `get`, they too are played again, and what they
find, or find absent, is held in the same way.

An older transaction is chained to a younger one only to command an actuator, and only if the younger has the same priority and
lacks nothing but votes. Otherwise it waits, and then makes the younger one let go:

| the younger one | lets go after |
|---|---|
| has not asked any device yet | 5 ms |
| has asked devices | 300 ms |
| is not `safety`, and the older one is | at once |

A slow log adds three of its commits to the first two times, unless the younger one names no device. So no circle of waits can last, and the oldest transaction gets through, unless `safety` writers or a sensor's readings keep undoing its search across buildings.

### Long searches

An `if` may turn down most of the tuples in a large bag. Searches that try over 1,000 tuples take turns, and get at most about half of the leader's
time. Those of `safety` transactions do not wait. A transaction that has searched one bag in vain then looks only at new tuples, every 100 ms.

## Conflicts and searches, in 0.5.0

An older transaction that finds a younger one in its way waits for up to about 300 ms, and then makes it give way. A
`safety` transaction makes lower priorities give way at once, or after 500 ms if they count as older, and passes those
that are queued. This prevents deadlock.

A search may pass over some tuples to find one that works. It then also reserves whatever ruled them out, so that the
result is the same as in a serial order. Long searches take turns, and use at most about half of the leader's time.

A branch that hears nothing asks the home, and a transaction that the home does not know has aborted. Transactions from
one home can chain their promises on the same tuple, so many updates of a remote counter share one round trip.

A search that compares tuples in two buildings needs a round trip for each candidate, and tries at most 1,024. Name the
smaller bag first. Once a search has taken a second, or a new reading has undone it, each trip tries up to 256.
