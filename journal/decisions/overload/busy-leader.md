# One huge building, and a busy leader

**The problem.** With 900 cells in one building, [the shard reached term 189 and served nothing](../measuring/separate-machines.md). At 300
cells on one machine the same thing shows in small: six terms in the four seconds of applying the site, with both sides
complaining of silence. At the peak the leader's thread was then about 80% busy with a third of the load.

## What held the loop up

Raft's heartbeats came from the thread that does everything else, and these tasks grow with the building. An election gave
the first two to the next leader, which is why it never ended. The shares are from a profile at 300 cells.

| task | now |
|---|---|
| Installing a plan, which parses every rule on every member | Still one task. Unchanged rules are not parsed again. |
| Taking over: copying the state through its snapshot form, and starting every waiting firing | A direct copy (`StateSnapshot`), and 64 starts at a time |
| A snapshot | The loop copies references, and another thread encodes |
| Status, which the console and the runner poll: 10% of the thread | One pass over an array |
| The sweep of `health`, every 10 s | 1,000 devices a tick |
| Clearing a set that installing had once made huge, after every fact: 6% | The set is replaced |
| Looking at every device with a waiting event, each tick: 16% under overload at 900 cells | Only those that are due |

## Choices

- **Keeping office.** A longer timeout would slow every failover. Raft on a thread of its own would make every apply a
  hand-over, which [small nodes cannot afford](../processor-time/small-coordinators.md). Neither was built. Instead an idle thread says "busy"
  for a member whose loop has not ticked, for at most 5 s (`StandIn`). It dies and pauses with the process, so failover is as before.
- **Overload.** A threshold on lag needs tuning and would oscillate; not built. Allowing 64 starts for each pass of the loop's queue
  needs no clock: the queue stays short, and the backlog is of firings that hold nothing. Its price is that a firing which
  starts late has lost the vote in its report, so a shard that has fallen behind does less than one that has not.
- **Fresh votes.** A vote's age now includes the age of the oldest uncommitted entry, and at the first asking the worst
  lateness of the last 2 s (`LeaderLag`). A stall that begins after the proposal can still delay a commit.
- **A second thread.** The committed copy, history and Raft were about two fifths of the leader's work. They stay on the log's loop and
  the leader gets its own (`Office`), if the node has loops to spare. Half of the simulated nodes take that path.
- **A leader's own loop that hangs** would leave its log in office for good. The log's loop sends it ten probes a second, and
  hands over once fifty in a row have gone without any being run (`ThreadWatchdog`). Timing each probe would depose a leader with a backlog, and a
  clock would count a collector's pause. Ending the process is simpler, but if the cause is in the shard's state, each next leader would
  hang too and take every other building down with it. The heartbeat names the group, or the leadership would come back every 10 s.

## Every run

`benchmarks/scenario FOLDER` for `campus-peak --buildings 1`, 20 s scored, with devices and gateways on the same 32 cores. No run had a
violation. The 300-cell runs had 16 cores of a shared machine and a profiler. "Stolen" is seconds waited for the host.

| cells | commit | stolen | served | p50 / p99 ms | `smoke` p99 | elections before time 0 |
|---|---|---|---|---|---|---|
| 300 | `7586db9` | | all | 94 / 415 | 454 | 8 |
| 300 | `7d7a443` | | all | 116 / 412 | 655 | 3 |
| 300 | `415ef62` | | all | 79 / 317 | 325 | 2 |
| 900 | `415ef62` | 43 | 54% | 23,653 / endless | 436 | 7 |
| 450 | `a93f591` | 2 | all | 83 / 322 | 327 | 3 |
| 450 | the same, full inlining | 1 | all | 82 / 323 | 466 | 3 |
| 900 | `d87ae32` | 270 | 51% | 27,896 / endless | 408 | 19 |
| 675 | `d87ae32` | 51 | 85% | 1,306 / endless | 595 | 3 |
| 450 | `f10a6fc`, three seeds | 29, 5, 62 | all | 73 / 268, 71 / 265, 74 / 278 | 522, 502, 559 | 3, 2, 2 |
| 600 | `f10a6fc` | 5 | all | 104 / 584 | 496 | 3 |
| 900 | `f10a6fc` | 132 | 60% | 17,069 / endless | 523 | 10 |

The shard had no election after time 0 in any of them. `f10a6fc` also has a faster radio, which is why its waits are shorter.

## What is still wrong

- **900 cells miss the wait.** The leader's thread spends about 250 µs on a firing, where 6,000 a second allow 166. The profile is
  flat, and its largest part is waiting for memory in look-ups by name. The counter is not the limit. Reaching 900 takes
  several schedulers for one building, or one record for each device in place of six maps. Neither was built.
- At 900 cells there are still elections while the site is applied and devices join. In the one run whose log I read, the
  collector had stopped whole processes for up to 1.1 s, which no stand-in can cover.
- The old run's stale votes were not reproduced, so the change to their age rests on reasoning and one test.
