# Admitting work at its source

Credits alone were no cure. [The entry on congestion](congestion.md) says why, and corrects the guesses below.

**Problem.** An overloaded leader spent a tenth of its time on rounds. The gap between reports was an open loop that began half a second late, and every sample was logged in the end.

**Design.** The leader has a window of rounds, and what is free of it becomes credits for reports (`Intake`). The window follows the time of a turn of the loop (`TurnWatch`).
[Waiting readings are merged](../rules/skipped-readings.md). Log entries and ticks are rarer meanwhile. These were not measured apart.

| option | result |
|---|---|
| A fixed window | Not built. A round then takes longer in step with the overload, and `safety` waits in the same queue. |
| Credits that each cell keeps | Not built. A starved leader's window is smaller than its number of cells. |
| A signal from the shorter of two turns | On real processes the window went on growing while the log lagged by seconds. The log's lag now counts too. |

## Every run

Commits as a share of the load. The real runs are those of [the table](../../../docs/reference/benchmarks.md#overload), against the commit before.

| | without credits | with |
|---|---|---|
| Simulated, 21 cells, coordinators at a quarter | not run | 57%, `safety` p99 536 ms, all checks pass |
| Real, 150 cells, coordinators at a quarter | 2%, 3%, 2% | 1%, 2%, 2% |
| Real, 60 cells on four busy cores, likewise | not run | 16%, `safety` p99 1.7 s |
| Real, gateways at three tenths | 3%, 2%, 2% | 1%, 2%, 1% |
| Real, one building on half a core, at 150 a second | 32%, 101%, 100% | **35%, 40%, 85%** |
| at twice that | 0%, 10%, 0% | 1%, 4%, 1% |
| at four times | 0% | 0%, 0%, 1% |
| `shard-bench`, 150 cells, `--slowdown` 10, 20 and 40 | not run | 14 to 56%, 0 to 6%, under 1% in full laps |

So on real processes it gains nothing but a return that is some seconds sooner, and at the edge of capacity it may do harm.

## What is known of the causes

- **Buildings go round.** With all three nodes starved alike, one building reached its seventh term. Each heir runs its leader's code cold. Asking that a follower's tasks wait a twelfth of the leader's did not stop it, since the leader's wait grows without bound.
- **The compiler takes a third** of a starved coordinator's time. The paths of overload have never run, so they may also throw compiled code away just then. `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` changed nothing in one run, but its building went round. Letting `WarmUp` play an overload is untried.
- **The start is too late for a deep overload.** In `shard-bench` the first turns took over a second, and the queue needed five seconds to drain.
- **Fixed costs** were about a tenth of a calm leader's time there, which is all of it at eight times.
- **A starved gateway** has no limit on the frames that it reads, and no lane for outcomes among them. Serving its newest transactions first did nothing.
- The 150-cell runs kept no logs, so which of these struck there is not known. Nor is the cause of their `no-silent-miss`, which fails without credits too. In one earlier run a commit took 4 s to be logged, and the check [took its token to have been free until then](../../mended-bugs/testing/checks-misjudge-a-starved-log.md).

**Wrong guess.** That the simulation's share would hold roughly. It has no compiler, and its starved nodes look busy, so they keep their buildings. When they did not, it collapsed as well.
