# Coming back: a power cut of all, and a take-over

**The problem.** With all five coordinators killed at the peak, the first commit came after 9.2 s, and waits were usual after 17 s. A killed leader left a gap of 250 to 300 ms.
[Earlier work](bad-days.md#a-power-cut-of-all) had found no one cause. The figures here are of the campus at its peak, as real processes on one idle machine of 32 cores, one run each.

## Where a restart's time went

After the first two changes below, a node's transport was up at 1.3 s and its log read at 1.8 s. Its last group had replayed at 6.2 s, the elections ended at 7.2 s, and the first commit came at 8.3 s.
In those first 6 s a node spent 9.2 processor-seconds on its loops, mostly replaying, 6.3 in the optimising compiler, 2.3 in the quick one, 2.7 warming up and 2.3 on handshakes. The machine was nearly full.

| the coordinators' JVM | first commit, s | usual waits, s |
|---|---|---|
| Release 0.3.0 | 9.2 | 17 |
| An archive of classes, and elections that wait out no trials | 8.3 | 13 |
| That, without touching the heap first (as all below) | 8.0 | 13 |
| Two compiler threads | 7.7 | 13 |
| Two, and less profiling while the compiler is behind | 7.6 | 12 |
| The optimising compiler's thresholds five times as high | 7.6 | 12 |
| The quick compiler alone | **5.2** | **8** |

Code that counts its branches for the optimising compiler is slow, and that compiler takes the cores too. But Java 17 cannot turn it on later, and without it a gateway
cost a third more for good. So no option was changed. The replay was the larger fault, since it was not needed yet.

## What was changed

1. **An archive of classes.** Loading took 1.8 of a node's first 17 processor-seconds in a profile of 63 cells. The launcher makes the archive by running three coordinators once.
2. **Elections.** A member left its first chance to the preferred leader, which cannot win if its log is an entry short. The others then waited out time-outs that the start itself had stretched, and
   one building had no leader for 6 s longer than the rest. Now answers carry the log's end, all hold a trial at once, and only one stands. It hands over to the preferred leader before it serves.
   My first version did that only if the preferred one was among its voters, and with five members it often voted last.
3. **Followers replay afterwards.** Voting and copying the log need no state. A node replays the three buildings that it will lead, and the other eleven one at a time, in slices of 3 ms.
   The cost is that a second failure in the first seconds finds an heir that must finish its replay, and that a lone restarted node counts as rejoined later.
4. **BoringSSL.** Every gateway shakes hands with every member, in Java code that is still cold. For 63 gateways a node's handshake threads took 0.60 s before and 0.38 s after.
5. **The warm-up ends when the node leads.** It had gone on for 12 s after that on a starved machine. A node with data begins it only once it has rejoined.

Three power cuts in one run then gave these. The host was busier than before: the machine's processors waited 46 s for it, against 2 to 8. So the tables cannot be compared closely, and changes 3 and 4 were not timed apart.

| | leaders, s | first commit, s | usual waits, s |
|---|---|---|---|
| With the warm-up at the start | 5.5 to 6.7 | 7.4 | over 16 |
| Without any, which is why it now waits | 4.0 to 5.1 | 6.4 | 15 or more |
| With it, and the higher thresholds | 4.6 to 5.7 | 6.9 | 17 |

**The targets of 6 and 9 s are missed.** Leaders come 2 to 3 s sooner, but their first commit takes longer, and waits were usual no sooner, and perhaps later. The last follower had replayed at 12 to 15 s, so that work
now competes with the backlog, and the optimising compiler had taken 19 of a node's 54 processor-seconds by 12 s. Holding the followers' replay back while a leader is behind, and shorter logs, are next to try.

Parsing rules only on the leader was not built. It was a sixth of the replay, and would have moved into each take-over.

## A take-over

From the kill: elected at 24 to 40 ms, the leader built at 91 to 143, a roster out at 114 to 178, its answer at 161 to 219, and the first commit at 240 to 313. On the virtual clock the whole takes 72 to 96 ms.

I expected the copy of the state to matter. It was 4 to 8 ms of the leader's 36 to 60. The rest is flat: each rule's first look at its bags, in code that runs too seldom to be optimised.
Of the gateways' 48 ms for 21 rosters, 22 went on comparing each device's new spec with its old, and 12 on parsing. The comparison is now of three fields. A roster by its hash would
save the 12, and was not built. A table of factorials took the leader's share of the rosters from 12 ms to 8.

A member that noticed the death first was refused by those that had not, and waited out a trial while they waited for it. They now answer again when they notice.

The one run after the roster's changes had the busy host, and gaps of 331 to 473 ms. So no gain is shown, and **200 ms is missed**.

## A thousand foundings

On four busy cores, 324 of 1,000 new buildings split their first vote, since the first founder's head start had run out before it got to them, and each further term took about 10 s.
While the nodes lag, the others now leave it their first chance, and it no longer begins a new trial at every tick. With two cores for each of three nodes, all then had leaders after 16.6 s, in exactly 1,000 elections.
An earlier run on a busier machine had taken 24.1 s.

## The optimising compiler at a lower priority

A second look, on four cores that three coordinators shared with the gateways and devices, after 5 s with all coordinators down. With 21 cells the
first action came after 10.5 to 13.6 s. In the slowest run the leader was elected at 7.2 s, had its first votes at 10.1 s and committed at 13.1 s. The
cores were full throughout. Of the coordinators' 38 processor-seconds, the optimising compiler took 11.4, the quick one 8.4, the loops 9.2, the main
threads 3.8 and the followers' warm-up 3.2. All but 8% of the classes came from the archive.

| Nine cells, in turns | First action, s |
|---|---|
| As it is | 12.8, 13.1 |
| The optimising compiler's threads at `nice 19`, set from outside | 8.1, 7.0 |
| The quick compiler alone | 7.1, 5.3 |

The lower priority was not built. A process without privileges cannot raise it again, and a starved thread that holds one of the JVM's locks
may lengthen a pause; that needs measuring at the peak first. Even the quick compiler alone is far from 3 s, since a node needs about 6
processor-seconds before the first action. Nothing was changed for a take-over either: here the election took 65 to 100 ms, and actions resumed after 470 to 890 ms.

## A start, in 0.5.0

A restarted coordinator first replays the catalog and the buildings that it should lead, and then the others. It counts
as rejoined after the last. It also runs two dummy shards briefly, so that Java has compiled the leader's code before it
is needed.
