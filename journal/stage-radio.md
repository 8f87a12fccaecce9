# The radio's share of a later stage

**The problem.** With `--ordered`, the campus's p99 was twice the plain one ([where-the-time-goes.md](where-the-time-goes.md)). Keeping a later
stage's votes ([then.md](then.md)) removes a call and a vote. What is left is one frame up, to say that the stage above has acted, and one frame down.

## The limit

Each firing of twelve new sites (`campus-peak`, 6 cells, 100 s, seeds 101 to 112; 48,214 firings, 35% of them in labs) was played again on paper,
over its own links. A genie knows of each loss at once, and the log takes no time. For three stages, a lab's two dampers move one after the other.

| p50 / p99 / `purge`'s p99, ms | one stage | two | three |
|---|---|---|---|
| The genie, with each firing alone on the channel | 41 / 103 / 113 | 42 / 118 / 133 | 45 / 130 / 151 |
| Today's first stage as measured, and the genie for the later ones | 61 / 238 / 263 | **65 / 252 / 285** | 66 / 261 / 301 |

The genie's step from one stage to the next takes 8 ms over one hop, 16 over two and 26 over three, and at p99 14, 32 and 59.
The second row is the limit for this work. It cannot be reached: nobody is told of a loss, and the channel is busy with other firings for about half of the time.

## The model

`model/stages.pml` has a device above and two below, with loss, a new leader, power cuts and two deaths. Keeping the votes holds, in 105,000 states, and each of nine rules
gives a counterexample when it is off. The first version, in which the leader chose when to send, had 12.9 million states.
