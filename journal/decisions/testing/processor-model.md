# The simulation charges for processor time

**Problem.** Tasks took no time, except for a flat 20 µs under the fault `slow`. So the simulation had never shown a collapse, and every attempt at one needed real processes on idle cores.
An earlier attempt with a flat price for each task was fooled by batching, which cost it nothing ([the story](../../mended-bugs/replication-and-overload/overloaded-leader-does-less.md)).

| option | result |
|---|---|
| A stopwatch | Runs differ, so a failing seed does not repeat. `rouse shard-bench` keeps it. On a busy machine its wall clock turned each pre-emption into a stall of over a second, so it now reads the thread's processor time. |
| A flat price for each task | Rewards batching that saves nothing. |
| Tasks, messages and bytes, at the prices of a calm run | 3.7 ms a firing for coordinators and 2.6 for gateways, against 4.2 and 2.4 measured at 150 cells. But at three tenths of their use simulated gateways served 7%, where real ones serve about 40%. |
| **The same at the prices of hot code, and a price for each wake-up** | 2.9 and 2.2 ms. A node that is behind never sleeps, so it does the same work for less, as real ones do. |

The real figures are from a profile of release 0.3.0. Of the coordinators' 4.2 ms, 0.4 were compiling, collecting and the test bench's record, which are not charged. A hot TCP write and read cost 8.6 µs before TLS, and
a leader's logic cost 110 to 160 µs a firing when hot against 810 when woken for each message.

**How well it predicts.** Without credits, three coordinators at a quarter of their use committed 1% of the load in the simulation (third row's prices), and 2% as real processes at 21 cells. With credits it says 54%, and real processes gave 16% at 60 cells and 1 to 2% at 150.
It knows no compiler, which took 30% of the real ones' time. It is now too kind to gateways: they serve 99% at three tenths, and 8% at 0.15. So it finds collapses and wrong answers, and its shares are no forecast.

**Charges take time only on a node that is starved or slow.** Charging always would have changed the timing of every seed and case, for some microseconds.

**What it found.** In its first run, six matches ended with no record. An offer had gone ahead of its waiting report, and the shard takes any word of a device to mean that it has all its samples, which is the likely cause. Neither is so any more.
