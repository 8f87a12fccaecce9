# How `then` delivers its later stages

**Problem.** A commit's devices act in whatever order frames arrive, so a purge passes through "dampers open, fan off". The
order has to hold across shards and failovers. But a device that dies after the commit must not keep the others locked beyond
the 30 s that bound every lock.

| option | why not |
|---|---|
| The gateway or the devices order the commits | Stages span cells and buildings, and a gateway keeps nothing. |
| Keep the later devices locked and withhold their commits; after 25 s release them, and deliver under a fresh number | It saves a prepare in each stage. But it needs the fresh-number path anyway, which would then run only after a rare failure. A part cannot be half committed, so a device in two stages needs two locks, and the mirror would have to show a put that may be taken back. |
| Separate rules that hand on a token | Possible already, but each is a decision of its own, so the fan can start although a damper is dead. |
| **Release the later devices at the commit, keep their ops in the log, and carry each stage out with an ordinary local transaction** | Chosen. There is one path, and every run of it is the path that a failure takes. The device and the radio did not change, and every older check judges a follow-up at full strength. |

The price of the fourth is that a later device's vote proves only that it was fit at the decision. It also doubled the campus's p99, so the
second was later built on top of it: see [held-stages.md](held-stages.md).

**What the first run showed.** The stages of `examples/hospital` were 1.3 to 1.5 s apart. A device lets its acknowledgement wait for
a ride, to save a frame, and nothing had ever waited for one. Parts of a transaction with `then` now ask for it at once, which is
the gateway's one line about stages. In `lab-purge` (two hops, 10% loss, seeds 1 to 9 of `rouse sim`) the second stage then acted 51 to
74 ms after the first, which acted 61 to 105 ms after the reading.

**What the seeded simulation found.** One seed in 6,000 had a rule whose last stage set it off again. Its match ended between
stages, which reset the count that throttles loops, so it ran four times a second for ever. And it starved everyone else of its
actuator: those who find a point kept hold nothing and lose their rank, and the rule next door always asked first. Follow-ups now
carry the count on, and those who wait form a line that a new promise may not pass. The first line let a transaction go
as soon as any of its steps got through, so two rules could send each other to the back for ever; one seed in the next 3,000 did.

**Wrong guesses,** all found on paper before the first run:

- "Nothing is locked, so nobody need wait." A comfort rule could then read a damper's old position in the gap between two
  stages, and supersede a safety command with no failure at all. So a waiting part keeps its point in the shard for 25 s.
- "A later decision supersedes a waiting part." If the later one is itself waiting, the first commit's next stage would go ahead
  with neither command applied. Only a write that reaches the mirror supersedes, and the stage then waits for that write.
- "Not pending means applied." A join settles a wiped device's parts before the snapshot has reached it. A stage counts such a
  part only once the device is heard again.
