# What a cold coordinator spends, and the levers that were left

**The problem.** Four rows miss their targets, and all are about a coordinator whose code is cold: a killed leader's gap (150 ms), a restart of all (3 s and 6 s), a rejoin (5 s), and the cores in the peak's first 20 s (half of 0.4.1's).
**Nothing was kept, and all four are still missed.**

The machine was a virtual EPYC with a load of 60 to 120, and it counts no instructions. Wall times are of four shared cores, so they compare only with each other. The build is `f3c249610`.

## The peak, by thread

The whole campus with ideal cells, in 15 buildings, on eight cores that other work shared. Each node had other options. These are milliseconds a second, in one run.

| | as it is: first 20 s | next 20 s | no profile of branches and casts | next | the quick compiler alone | next |
|---|---|---|---|---|---|---|
| **All** | **1,832** | **1,152** | 1,678 | 1,114 | 1,324 | 1,407 |
| The reactor: leaders, followers and sockets | 967 | 883 | 895 | 857 | 1,126 | 1,259 |
| Compilers and the sweeper | 330 | 119 | 272 | 119 | 9 | 0 |
| Threads that ended, which are presumably compilers | 360 | 10 | 350 | 10 | 20 | 10 |
| The collector | 65 | 35 | 64 | 28 | 64 | 28 |
| The disk | 61 | 74 | 62 | 74 | 61 | 77 |
| Snapshots and history | 43 | 22 | 33 | 22 | 38 | 29 |
| Of all that, the kernel | 110 | 143 | 111 | 141 | 120 | 141 |

So compiling is over a third of the first 20 s, and the reactor three quarters of the rest. A node's threads were scheduled 2,700 times a second, and the watchdog took 4 ms. Even with no compiler and no collector a node would keep nearly three fifths of its first figure.

**A fault of the measure.** `cell-bench` added up the threads that were alive, and Java ends a compiler thread that falls idle. It gave 4.14 cores for these 4.83. It now counts whole processes, as `rouse run` did.
Earlier figures of ideal cells are too low wherever compilers were still at work.

| lever | result |
|---|---|
| No profile of branches and casts (`-XX:-C1ProfileBranches -XX:-C1ProfileCheckcasts`) | 8% and 3% less above. But in `shard-bench` the process took 60 s against 55, so no gain is shown. |
| Only that of casts; no sweeping of code | 58 and 60 s in `shard-bench`, against 55 |
| The quick compiler alone | 28% less at first, and 22% more for good |
| One thread for each compiler | See below |
| That, with less profiling while the compiler is behind, no escape analysis and fewer passes over loops | See below |

## Three coordinators on four cores

120 ideal cells in six buildings offer 790 firings a second. These are the first 20 s of each run.

| build | commits a second | p99, s | p99 in the next 20 s, ms |
|---|---|---|---|
| 0.4.1 | 580, 416 | 14.9, 19.4 | 564, 4,449 |
| As it is | 748, 767, 708 | 5.4, 3.3, 8.8 | 107, 153, 256 |
| Busy loops do not keep their threads | 699, 726 | 9.1, 6.9 | 182, 186 |
| One thread for each compiler | 755 | 4.7 | 128 |
| That, and the cheaper compiling | 743 | 5.5 | 180 |

The last four rows cannot be told apart. So kept threads and the intake do no harm here. Without kept threads the calm reactor took 1.42 to 1.47 cores, against 1.54 to 1.60. Ideal cells have no stages and no faults.

## A kill, a rejoin and a restart

`campus-peak` with 42 cells in two buildings, so each building has the campus's size. Three coordinators, the gateways and the devices shared the four cores. A leader was killed for 3 s, and 15 s later all coordinators for 5 s.
No check failed. No run's waits were usual again before the last second of its load, 17 s after the restart.

| | gap, ms | a lone rejoin, s | its processor time, s | first action after the restart, s |
|---|---|---|---|---|
| As it is | 428, 512, 502 | 8.2, 8.8 | 11.3, 12.4 | 10.6, 11.7, 9.7 |
| One thread for each compiler | 644 | 7.8 | 10.5 | 9.5 |
| The quick compiler alone | 264 | 3.9 | 5.5 | 6.8 |

**Four starts** took 9.8 to 12.4 processor-seconds until they had rejoined: 2.6 to 4.2 in the optimising compiler, 1.6 to 1.9 in the quick one, 2.3 to 3.7 in the reactor, 0.4 to 1.6 in the collector's threads and 0.3 in handshakes. Half of it goes if the optimising compiler does,
and [Java 17 cannot turn that on later](../replication/coming-back.md#where-a-restarts-time-went). So the limit on this Java is about 5.5 processor-seconds before a node serves such a site.

**A take-over** in the best run of the build as it is, in milliseconds from the election: the state copied at 12, triggers built at 41, each rule's first look at 75, the first entry committed at 120, rosters out at 134, and their answers at 145 to 245.
After a restart the same steps took 2.1 to 3.5 s, since that code had never run. The first look at each rule was the longest, at 0.4 to 0.9 s.

| lever | result |
|---|---|
| 300 more changes of leader in the warm-up | Alone on the virtual clock, the first take-over of such a building took 46 ms of processor time against 61, and the fortieth 24 against 26. The warm-up took 9.0 s against 5.6. Not kept. |
| One pass over the rules in place of two | The second is about 4% of a take-over by its profile. Not built. |
| Rosters before the rules' first look | Not built. It would overlap some 60 ms with the gateways' work, but the matches that the last leader left must be seen before anything can end them. |

Where work is free the gap is 99 to 142 ms. A fully compiled take-over adds 25 ms, before any gateway has read its roster. So 150 ms needs a follower that keeps its triggers built, and no option or warm-up reaches it.

## Many buildings cost more than in 0.4.1

On a quiet machine, 1,500 ideal cells at 5,000 firings a second took 7.2 cores against 5.8, and fell behind sooner. The suspects were [the lanes and the kept threads](node-time.md#kept).
So each node of a site of 1,260 cells ran another build, and the builds moved round for a second run. These are the last 15 s: milliseconds a second of the reactor and the lanes together, and how often the node's threads were scheduled.

| | as it is | no lanes | no kept threads |
|---|---|---|---|
| 2,500 a second | 932; 4,200 | 833; 2,300 | 892; 4,300 |
| 3,200 a second, which the shared cores did not carry | 902; 3,600 | 855; 2,200 | 903; 2,800 |

So the lanes cost 5 to 12% of that time and most of the further wakes, and the kept threads 0 to 4%. That explains half of the loss at most. Lanes go by connections, though a node of many buildings leads only a third of its cells.
**Nothing was changed,** since the run that was to show whether one large building needs its lanes ran out of time. Raising `SocketLanes.CONNECTIONS_A_LANE` above 1,500 and timing both sites on a quiet machine is next.

**One attempt at that gave no figures.** `1948f86ba` took turns on 32 cores with a build that differed in one line of `SocketLanes`:

```java
static final int CONNECTIONS_A_LANE = 1_600;
```

```sh
export SEED=63104 LAUNCHER="taskset -c 0-9 $PWD/rouse"
timeout 100 taskset -c 10-19 benchmarks/ideal-cells buildings 0.5:20 0.5:10 0.8:8 1:8
```

All six runs had applied the site and were playing when they met that limit, before any had printed a stretch. The limit was a guess, and too tight for 46 s of load on a site of 200,000 devices. The constant stays at 400.
