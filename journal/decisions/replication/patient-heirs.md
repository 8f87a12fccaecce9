# A starved node still hands over at once

**The problem.** With four coordinators on each machine of four cores, a hospital's buildings went round all three of its coordinators in two or three seconds, with no fault.
For the next five to ten, it lost about a quarter of its firings. [Both builds](../../runs/health-system-in-turns.md) did it. The 599 untraced failovers of an earlier run look the same, but their logs are gone.

A starved leader hands over within a second. Its heir then works through the take-over on code that it has hardly run, and uses 1 to 1.7 cores. On a shared machine its tasks wait,
and it does not reach the 40% of the machine that would mark the lag as its own work. So it takes itself for starved, and hands over again. `FailedHandovers` stops that only after a full round.

| option | rests in a run; of those, within 5 s of a take-over | firings lost, of 201,504 |
|---|---|---|
| **As it is** | 28, 14, 28; 14, 7, 9 | 4,601, 1,904, 11,243 |
| Every leader first bears starvation for 10 s for each core that it uses, and 20 s at most | 1, 9; none | 3,490, 18,886 |
| [Only an heir does](patient-heirs.patch), from its take-over on | 15, 16; none | 1,826, 6,004 |

**First wrong guess:** that hand-overs did only harm there, since 93% of the hospitals' losses in the first run came around one. Without them a machine that led too much stayed full for a minute, beside one that was a third idle.

**Second wrong guess:** that patience in heirs alone was free. It ends the going round, and was on the main line for a few minutes. But a node also takes over when its rest ends, and its machine may still be starved.
In one run, a building went back to a node whose host was taking half its time, and stayed there while 1,100 firings were lost. When the same node later handed over at once, that cost 24.
Another run lost 1,500 in the same way. Whether the old rule would have given those buildings back sooner is an inference.

So neither option is kept. The runs differ sixfold with one build, and show no gain to set against that harm.

**What is left to try.** An heir's lag says nothing of whose fault it is, and the kernel knows: it counts how long a thread has waited for a core, and how much the host has taken. A node could report that, and so not be given
buildings while it is short. And a building that is served well need not go back to its first choice at the peak, least of all to a node that has never led under load.

**Try first: patience only after an election.** In the last run with faults, which came after this was settled, heirs that handed over at once cost 39 of the 43 lost firings, on machines that were half idle.
Both cases of harm above were returns after a rest, where the leader before is warm and still there.
