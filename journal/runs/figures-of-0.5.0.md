# The figures of 0.5.0

**In safe order the p99 is 39% shorter than in 0.4.1. The plain peak waits as long, and costs about the same. One building carries more, and many buildings less. Every target of the peak and of capacity is missed.**

Each comparison but the failures' ran in turns on a fresh virtual machine with 32 AMD EPYC cores. Nothing was tuned to the seeds. [Benchmarks](../../docs/reference/benchmarks.md) has the commands.
For the peak, all builds played the same files, which the reference generator wrote.

## The main job

The plain `campus-peak`, seed 52101. `ce88d3d` took turns with `ff24de516`, and 0.4.1 with `d586d5124`, on two machines. `ce88d3d` was not given the ordered campus.
It ran as its own launcher runs it, with ZGC and eight processes each of gateways and devices, and with its own checks. Its first run had a busy host.

| every run | first working version, `ce88d3d` | `ff24de516`, in turns with it | 0.4.1 | 0.5.0, `d586d5124` |
|---|---|---|---|---|
| unserved, of 40,183 | 598, 3, 11 | 0 | 0 | 0 |
| wait p50, ms | 120, 88, 86 | 75, 73, 75 | 75, 75, 74 | 75, 75, 74 |
| wait p99, ms | endless, 576, 553 | 242, 239, 243 | 244, 245, 243 | 245, 241, 243 |
| longest wait, ms | endless | 980, 1,518, 1,198 | 1,191, 746, 842 | 981, 598, 676 |
| half applied p99, ms | 1,157, 791, 353 | 47, 43, 46 | 46, 45, 45 | 45, 47, 46 |
| charge a firing, µC | 4,997, 2,774, 2,589 | 1,053, 1,033, 1,044 | 1,052, 1,053, 1,046 | 1,052, 1,044, 1,040 |
| coordinators' cores | 7.50, 7.46, 7.47 | 3.51, 3.48, 3.58 | 3.62, 3.76, 3.69 | 3.74, 3.75, 3.53 |
| gateways' cores | 7.34, 7.29, 7.23 | 2.50, 2.43, 2.53 | 2.44, 2.51, 2.43 | 2.63, 2.60, 2.49 |
| largest live heap, MiB | | 304, 303, 305 | 300, 297, 301 | 301, 305, 305 |
| hardware lag p99, ms | 95, 40, 25 | 1.40, 1.35, 1.25 | 1.45, 1.40, 1.50 | 1.25, 1.20, 1.25 |
| In safe order, seed 52104: unserved, of 39,977 | | | 0 | 0 |
| wait p50, ms | | | 113, 107, 105 | 92, 90, 89 |
| wait p99, ms | | | 519, 514, 519 | 317, 321, 314 |
| p99 of `purge`, ms | | | 608, 598, 593 | 371, 373, 364 |
| p99 of `smoke`, ms | | | 368, 322, 308 | 367, 326, 319 |
| longest wait, ms | | | 1,181, 989, 1,047 | 801, 751, 799 |
| half applied p99, ms | | | 381, 378, 380 | 141, 142, 141 |
| charge a firing, µC | | | 1,457, 1,420, 1,387 | 1,306, 1,286, 1,283 |
| coordinators' cores | | | 4.79, 4.28, 4.09 | 4.43, 4.24, 4.12 |
| gateways' cores | | | 3.12, 2.78, 2.63 | 2.84, 2.69, 2.62 |

No check failed in any of these runs.

- 0.4.1 divides its charge by follow-ups too, and reports 1,079, 1,051 and 1,027. The table scales that by 80,265 commits since time 0, over the scenario's 59,428 firings.
- The plain peak's gateways took 2 to 8% more than 0.4.1's in each pair. That was not traced.
- The ordered figures are a little worse than [those of `8ff0ed9c5`](timing-stages-and-speed.md), but so are 0.4.1's on this seed. They show no gain from the radio's last tuning.
- To save time, each ordered run started while the plain one settled and was checked. That ended before its measured seconds.
- The heap is the total of `jcmd PID GC.class_histogram`, 4 s after the plain load ended.

## Ideal cells

`049ee0eca`, seed 52102. Both sites ran at once, on cores of their own. The machine's processors waited 365, 32 and 1 s for their host in 0.4.1's runs, and 85, 2 and 27 s in the others.

| offered a second | 0.4.1: committed | its p99, s | `049ee0eca`: committed | its p99, s |
|---|---|---|---|---|
| 15 buildings: 4,842, the first 20 s | 4,549, 4,809, 4,795 | 9.5, 0.9, 1.3 | 4,673, 4,806, 4,813 | 8.1, 0.9, 0.9 |
| 5,015 | 4,955, 5,016, 4,994 | 0.48, 0.16, 0.16 | 5,046, 5,015, 5,013 | 0.18, 0.14, 0.14 |
| 8,079 | 6,736, 8,062, 8,104 | endless, 0.19, 0.21 | 8,002, 7,937, 7,971 | 1.0, 0.28, 0.28 |
| 10,069 | 5,729, 10,022, 10,053 | endless, 0.60, 0.54 | 9,481, 9,859, 8,719 | 3.9, 1.8, 20 |
| 12,079 | 4,545, 12,000, 10,990 | endless, 2.3, 8.5 | 7,832, 10,106, 8,664 | endless |
| One building: 2,894, the first 20 s | 1,219, 1,841, 2,130 | endless, 24, 22 | 2,882, 2,812 | 0.6, 3.1 |
| 3,005 | 901, 1,905, 2,165 | endless, 29, 27 | 2,998, 3,050 | 0.6, 0.6 |
| 3,618 | 489, 1,651, 1,770 | endless, 39, endless | 3,439, 3,235 | 6.2, 11 |
| 4,224 | 126, 1,478, 1,070 | endless | 3,168, 3,016 | 23, endless |
| 4,826 | 1, 1,043, 609 | endless | 3,081, 2,410 | endless |
| 6,041 | no count, 76, 15 | endless | 3,416, 2,851 | endless |

The first run of `049ee0eca` on one building printed no figures, and its log ends with reset connections. It probably met the limit of 170 s that it was given, but that was not traced.
0.4.1 was behind from its first, cold stretch, and never caught up, so a gentler start might give it more. No verified run is paired with these.
[The clients' runs](../../benchmarks/etcd/README.md#figures) followed in each turn, on the whole machine.

## A killed leader, and a restart

`benchmarks/failures day --real --seed 52103` at `b0abad88b`. **There was no time for 0.4.1's turns,** so these show neither a gain nor a loss. Every check passed.

| every run | |
|---|---|
| gaps of the three buildings that lost their leader, ms | 210 to 277; 212 to 231; 241 to 266 |
| after the restart: first action, s | 5.29, 5.50, 5.88 |
| usual waits, s | 18, 17, 16 |
| p99 from 30 to 37 s after it, ms | 282, 271, 262 |
| p99 of six calm seconds before the first kill, ms | 258, 250, 253 |
| served, of 116,496 | 101,375, 101,208, 101,421 |
| hardware lag p99 of the whole run, ms | 25, 25, 17 |

No firing was served within 1 s from the kill until 5 s after the start. The unserved ones were not traced one by one. By 13 s after the start, 93% or more were served within 1 s again, and the last few per cent took the rest.
The lag says that the machine was short of processors at some time, probably while five coordinators started.

## Two attempts that gave nothing

1. **The plain peak at `c96841010`.** All three runs were stopped after 300 s. The check `true-health` read every optional line of the record once for each device. `ff24de516` mends that, and checking takes 13 s again.
   Only a run of full size shows such a fault, and CI has none. 0.4.1's runs had a p50 of 76, 74 and 75, a p99 of 249, 244 and 241, and 3.72, 3.68 and 3.75 cores.
2. **A killed leader, a restart and a blackout in one run, at `186d791ff`.** All six runs, of both releases, were stopped after 290 s, having used 24 cores on average. The likely cause is that a gateway with a fault gets
   a process of its own, which made 300. The case had been tried only on the virtual clock. It took the time that was meant for overload and the rows below.

## Not measured

- A blackout of the devices too, and a coordinator's rejoining at the peak.
- Overload, a quarter of the processor time, a slow or lossy gateway, and swamped cells.
- One building of 900 cells with simulated devices, an uneven site, and the cores at rest. [Later runs](large-and-uneven-sites.md) have all three, and repeat the ideal cells.
- Many buildings without lanes, which [may be half of their loss](../decisions/processor-time/cold-coordinators.md#many-buildings-cost-more-than-in-041).
