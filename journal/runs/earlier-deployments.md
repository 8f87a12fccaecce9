# Runs on separate machines before 0.4.0

These figures are of releases 0.1.0 to 0.3.0, on one flat cluster. They are kept to compare with.

## Sizing

| Site | Coordinators | The JVM uses, at peak |
|---|---|---|
| 300 cells, 40,000 devices, 2,000 firings a second | 5, with 5 replicas; 4 cores and 2 GiB of heap each | 0.8 to 1.3 cores, and 600 MiB after a collection |
| 3,000 cells, 400,000 devices, 20,000 firings a second | 10 to 15, with 3 replicas; 8 cores and 12 GiB of heap each | 1.7 to 3 cores |
| One building of 900 cells, 6,000 firings a second | 3; 8 cores and 12 GiB of heap each | 2.3 cores on the leader |

- **A building is one shard, whose rules run on one thread.** In release 0.1.0 it carried 900 cells on machines of its own. On a machine that it shares with its
  gateways and devices, 0.3.0 [commits 3,000 to 4,000 firings a second](earlier-benchmarks.md#one-large-building) there. Given more, it logs a warning and
  [slows the reports](../../docs/how-it-works/architecture.md#under-load). Split a larger building by giving its wings different first names.
- **A gateway process** takes about 1.4 cores for each 100 cells at the peak. Leave it as much again to spare: the radio waits whenever its gateway does.
- Set `-Xms` equal to `-Xmx`, and `-XX:+AlwaysPreTouch`, in `ROUSE_JAVA_OPTS`.
- **Disk:** for one campus the log stays under 200 MiB and the snapshots near 15 MiB. History grows by 7 MiB for each
  minute of peak, up to [its limit](../../docs/guide/daily-work.md): 3.5 GiB for 14 buildings, or eight hours of peak.
- A counter in another building serves about 50 client transactions a second when machines are 4 ms apart. Rules avoid
  that limit by [running where the counter is](../../docs/reference/rules.md).

## Figures

This first table is of release 0.1.0. Each row is one run of `campus-peak` at full load, scored after a 20 s warm-up. **No run in this table had a violation.**
The machines are Linux virtual machines whose traffic passes through tunnels. Those take a further one to three cores on
each coordinator, and processors differ by up to a factor of two. Runs marked * were made before devices
[voted at a call](../../docs/how-it-works/device.md#ready-at-a-call), which takes about 50 ms off the p99. Flash was synced only in the run with many faults.

| Run | Machines | Scored | Wait p50 / p99 | Served | Within 1 s |
|---|---|---|---|---|---|
| 300 cells | 20 | 30 s | 72 / 273 ms | all 60,532 | 100% |
| 3,000 cells, one of 15 coordinators killed halfway for good | 116 | 30 s | 79 / 300 ms | all 603,165 | 99.99% |
| The same on small machines * | 1,000 | 30 s | 103 / 433 ms | 602,607 of 602,639 | 99.86% |
| 900 cells in one building | 35 | 30 s | 93 / 308 ms | all 180,336 | 100.00% |
| Half an hour, with `--allowance-ua 6000` * | 20; MTU 1,500 | 1,800 s | 73 / 334 ms | 3,619,914 of 3,619,925 | 99.99% |
| A rolling restart, a slow disk and a slow link * | 100; MTU 1,500; three sites 4 ms apart | 150 s | 93 / 393 ms | 301,059 of 301,110 | 99.95% |
| Many faults * | as above | 90 s | 97 / 688 ms | 179,946 of 180,693 | 99.41% |
| One of six coordinators removed, wiped and added * | 101 | 70 s | 84 / 316 ms | all 140,069 | 100.00% |

- **Ten campuses** were installed in 9 s, and every device had joined 18 s later. The killed node's nine buildings had new
  leaders within 0.3 s. Among 1,000 machines the busiest, a coordinator, used 81% of its cores.
- **Half an hour.** The heap after a collection, the log and the snapshots were level from the first minutes on. One
  coordinator was stopped three times, and had rejoined 8.7, 6.4 and 5.9 s after its start; the first time it had been
  away for three minutes. Its hand-overs were the only elections.
- **The rolling restart** failed none of 6,400 client transactions; [below](#a-rolling-restart) are its waits. A leader's **disk** held to 20 operations a second changed nothing (332 to 359 ms). A
  leader whose **link** was made 80 ms slower handed over in 2.3 s, after which the p99 was as before. Most of the unserved
  firings came in the last 20 s, when batteries ran out.
- **Many faults:** power cuts of three cell hosts, a clock 120 s fast, a coordinator destroyed and a second's power cut 9 s
  later, 8 s partitions of a coordinator both ways and each way, and a slow disk. Nine tenths of the unserved firings fell
  in the time that the cell hosts were down. The worst coordinator's fault cut off the leader of eight buildings, and lost 62.
- **A cold start** of one campus is ready in 21 s, since a cell's devices [join in turns](../../docs/how-it-works/gateway.md#joining). It costs the dearest
  device 1.5% to 2.1% of a day's allowance, so the target of 2% is **missed** in one of the three [300-cell runs](../../docs/reference/benchmarks.md#the-peak).
  On a starved host it reached 6%. Start the gateways first: devices that find none for seconds pay more.

### Failures at the peak

These are 300 cells on ten virtual machines, at commit `0aac8aa0`: five coordinators of 4 cores with five replicas, and four machines of 8 cores for the cells.
Traffic passed through tunnels with a 60,000-byte MTU, which took about a core of each coordinator. The simulated hardware ran 5 to 10 ms late at p99.
With no failure the wait was 89 ms at the median and 245 ms at p99. Each row is one spell of 3 to 40 s, and a range adds a run on slightly earlier code.
Two later changes were aimed at the locks while all are starved and at the partition. No row has been measured since.

A firing is **late** if it was set off within half a second of the failure, or waited over a second. So the last late act comes 620 to 800 ms
after any calm moment too.

| Failure | Target | Measured |
|---|---|---|
| A leader is killed | its buildings' last late act within 700 ms | 694 to **891 ms**; all served |
| The leader of the campus's counter is paused | 1.1 s | 969 to **1,509 ms**; one firing unserved in the slower run |
| A leader is isolated | 1.1 s | **about 1.2 s**; one unserved |
| A leader is cut from the gateways | served again within 2 s | no change of leader; 99.9% within 1 s in the worst 2 s |
| Two of five have 0.35 of a core | 99.9% within 1 s, from 3 s on | 99.99%, and **99.1%** in a run whose clients began at that moment |
| All five have 0.35 of a core, of the 1.3 that they use | commits in proportion; `safety` within 1 s; no elections; the time bounds hold | no election, but **5% of the commits**, `safety` in **24 s**, and **36 violations**: locks of up to 35 s, actions after up to 18 s, and clients unanswered for 36 s |
| 100 ms round trip | 99.5% within 1 s | **98.4%**, with a p99 of 1.07 s; all served |
| 700 ms round trip | `safety` commits; the time bounds hold | no violation, and no lock over 15 s; 78% served; four changes of leader as it began. `safety` took 4.2 s in an earlier run |
| 20% loss | a steady leader; 99% served | no change of leader; all but one served, 98% within 1 s |
| Three disks are held to 40 operations a second | all requests commit; p99 1.5 s | all commit; p99 1.4 to **2.1 s**. At 20 operations, **5.4 s** |
| 1 and 2 are cut from 4 and 5, and 3 restarts | a leader within 5 s | **about 6 s** after 3 was killed |
| All five are killed and started at once | back in 5 s | **10 to 12 s**, and the backlog takes over 20 s more |

- **Do not run all coordinators short of processor time.** Logging samples and recording what was missed then use up what there is.
- **On slow disks** firings suffer more than requests do: the median wait was 1.1 s, and 1% were never served. A lone sync took 190 ms at 40 operations, and
  the log's take longer.
- **At a 700 ms round trip** a room that changes every second never commits. In the simulation such a room's devices can pass
  their [bound on waste](../../docs/guide/batteries.md).
- **On Linux before 6.15**, TCP waits 200 ms to send a lost packet again. An older commit then served 83% at 20% loss.

`benchmarks/failures` plays these on one machine, simulated or with `--real`, apart from the partition. The simulation charges nothing for
a take-over or a start. [The journal](../decisions/replication/bad-days.md) has the reasons for the design.

### A rolling restart

Five coordinators get SIGTERM 13 s apart and start again 3 s later, at the peak of 300 cells and among 80 clients' requests a
second. All processes share 16 cores of one busy machine.

```sh
./rouse generate campus-peak /tmp/restarts --seconds 72 --seed 61
benchmarks/untidy restarts /tmp/restarts && benchmarks/scenario /tmp/restarts
```

| Seed | Wait p50 / p99 | p99 of the worst 5 s (target 600) | Firings served | Requests committed | Slowest request |
|---|---|---|---|---|---|
| 61 | 85 / 333 ms | 411 ms | all 144,775 | all 5,760 | 669 ms |
| 62 | 86 / 341 ms | 454 ms | all 144,691 | all 5,760 | 887 ms |
| 63 | 87 / 338 ms | 390 ms | all 145,221 | all 5,760 | 749 ms |

On 100 separate machines, before devices voted at a call, the worst 5 s **missed** the target with 730 ms. That was not measured again.

### Capacity

These are release 0.1.0's figures, on coordinators of 8 cores with 3 replicas. Each run has 30 s at the peak's load and then 20 s at 1.6 times that
(`--surge 1.6,50,20`). The figure is the p99 of the worst 10 s.

| Coordinators | 10,000 a second (1,500 cells) | 16,000 | 20,000 (3,000 cells) | 32,000 |
|---|---|---|---|---|
| 5 | 312 ms | 5.2 s | overloaded: 79% within 1 s | overloaded: 56% |
| 10 | | | 308 ms | 455 ms |
| 15 | | | 297 ms | 388 ms |

So a coordinator carries about 3,000 firings a second. **The next limit seems to be a shard thread.** In these runs a node had
half as many threads for its buildings as it had cores, and at 16,000 only four buildings fell behind, as many as one thread led. It now has one
for each core, up to eight, and leaders are placed by load; neither has been measured at this size. Overload caused no election and broke no promise of safety,
but 28 of 140 buildings failed the check that most firings are served.

**This release has not been measured on separate machines beyond one campus.** That leaves out ten campuses on five or on ten coordinators, 1,000 machines,
and three coordinators of 2 cores.

Not measured in any release: more than 32,000 firings a second, the tenfold campus with a 1,500-byte MTU, a destroyed cell host, and
history at its limit.
