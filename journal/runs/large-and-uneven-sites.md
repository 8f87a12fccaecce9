# Large and uneven sites in 0.5.0

**One building of 900 cells is served no better than in 0.4.1, and fails a check. An uneven campus is served in full. Many buildings take about 30% more cores than in 0.4.1.**

Each comparison ran in turns with 0.4.1, which went first, on a fresh virtual machine with 32 AMD EPYC cores. The seeds were new. [Benchmarks](../../docs/reference/benchmarks.md#capacity) has the commands.
Both builds played the same traffic. The reference generator wrote the sites with simulated devices, and `rouse generate` those with ideal cells. Each build ran its own checks.

## One building, with simulated devices

| | 0.4.1 | `a6a2618af` |
|---|---|---|
| The processors' wait for their host, over both sites, s | 193, 182, 3 | 101, 2, 11 |
| **900 cells:** served, of 120,385 | 62,827, 63,521, 64,046 | 64,740, 66,548, 63,642 |
| within 1 s | 19%, 20%, 23% | 15%, 17%, 14% |
| wait p50, s | 25.3, 20.7, 17.3 | 19.9, 15.3, 22.9 |
| `smoke`, ms | 360, 422, 238 | 380, 411, 388 |
| longest lock, s | 10.4, 10.7, 8.2 | 11.4, 14.8, 9.8 |
| coordinators' cores | 2.43, 2.27, 2.32 | 2.27, 2.42, 2.31 |
| hardware lag p99, ms | 3.10, 1.90, 1.30 | 1.95, 2.35, 1.95 |
| violations | none | [7, 6, 5 of `honest-doubt`](../mended-bugs/matches-and-time/busy-leader-blames-a-quiet-sensor.md) |
| **360 cells:** served, of 48,334 | 48,332, all, all | no result, all, all |
| wait p50, ms | 234, 106, 124 | no result, 93, 84 |
| wait p99, ms | 579, 295, 435 | no result, 550, 253 |
| `smoke`, ms | 362, 240, 298 | no result, 283, 606 |
| coordinators' cores | 2.38, 2.55, 2.50 | no result, 2.40, 2.48 |
| violations | none | no result, none, none |

- The leader's thread of 0.5.0 was 98 to 99% busy at 900 cells, and 85 to 88% at 360. So 360 cells are near the limit, and no load between the two was tried.
- Every rule but `smoke` had an endless p99 at 900 cells. Checking that record took 22 to 29 s.
- Each run of 360 cells started while the record of 900 was checked, which ended before its traffic began.
- The run with no result had settled, and met its limit of 110 s during the check. That limit was too tight, since the other two took 108 s.

## An uneven campus

`benchmarks/untidy busy-counter` and `clients` were applied to one site, so these runs do not say what each costs by itself. The processors waited 1 to 8 s for their host.
Every run served all 40,325 firings, committed all 17,982 requests and passed every check. A client's time is `answered` less `sent` in `answers.jsonl`, for the 11,964 requests after the warm-up.

| | 0.4.1 | `fe43ce884` |
|---|---|---|
| wait p50, ms | 84, 81, 80 | 79, 80, 79 |
| wait p99, ms | 253, 244, 241 | 240, 239, 240 |
| longest wait, ms | 982, 1,200, 1,126 | 835, 859, 703 |
| p99 of `admit`, which uses the counter, ms | 241, 225, 217 | 214, 217, 216 |
| p99 of `smoke`, ms | 481, 327, 579 | 375, 379, 314 |
| clients' p50, ms | 6.7, 6.2, 6.2 | 5.6, 5.9, 5.6 |
| clients' p99, ms | 31.6, 26.9, 30.2 | 23.2, 28.0, 22.1 |
| coordinators' cores | 6.03, 5.61, 5.62 | 5.68, 6.00, 5.66 |
| gateways' cores | 2.73, 2.49, 2.52 | 2.63, 2.74, 2.63 |

The waits are those of [the even campus](figures-of-0.5.0.md), and the coordinators take about two cores more.

## Ideal cells, again

[The first runs](figures-of-0.5.0.md#ideal-cells) had both sites on the machine at once. Here they ran one after the other, and the processors waited about 1 s or less for their host.
`cell-bench` of `fe43ce884` drove both builds, with the other's `rouse` as its launcher. The building now starts at 1,700 a second, to give cold code a chance.

| offered a second | 0.4.1: committed | its p99, s | its cores | `fe43ce884`: committed | its p99, s | its cores |
|---|---|---|---|---|---|---|
| One building: 1,718, the first 20 s | 970, 1,706, 1,707 | endless, 0.39, 0.16 | 2.6, 2.6, 2.5 | 1,765, 1,708, 1,707 | 1.6, 0.51, 1.1 | 3.1, 2.7, 2.5 |
| 2,970 | 786, 2,007, 2,789 | endless, 22, 14 | 2.6, 2.4, 2.3 | 2,860, 2,363, 2,597 | 1.7, 15, 21 | 2.5, 2.9, 2.6 |
| 3,623 | 187, 1,948, 2,765 | endless | 2.3, 2.5, 2.3 | 3,698, 3,033, 2,096 | 1.5, 16, endless | 3.1, 2.5, 2.5 |
| 4,233 | 7, 1,565, 2,176 | endless | 2.3, 2.4, 2.3 | 3,429, 3,693, 1,826 | endless | 2.6, 2.8, 3.1 |
| 15 buildings: 4,871, the first 20 s | 4,661, 4,847, 4,834 | 10, 0.54, 2.0 | 9.0, 6.3, 6.8 | 4,752, 4,846, 4,690 | 2.6, 0.73, 7.6 | 8.6, 7.3, 9.2 |
| 5,007 | 5,019, 5,002, 4,998 | 0.25, 0.14, 0.14 | 7.0, 5.4, 5.5 | 5,028, 5,001, 5,015 | 0.92, 0.12, 0.40 | 9.0, 6.9, 7.5 |
| 8,033 | 7,451, 8,021, 8,013 | 5.6, 0.24, 0.26 | 9.6, 7.9, 7.6 | 7,705, 8,003, 7,703 | 3.4, 0.19, 1.2 | 9.3, 8.7, 9.0 |
| 10,025 | 8,913, 9,563, 9,849 | endless, 0.78, 0.30 | 9.7, 8.5, 8.7 | 8,270, 9,966, 8,947 | 12, 0.21, 6.4 | 9.6, 9.1, 9.6 |
| 12,050 | 8,158, 6,811, 12,023 | endless, endless, 0.76 | 9.8, 9.8, 9.5 | 8,695, 10,305, 10,030 | endless | 9.7, 9.7, 9.8 |

- One build's most commits still differ by up to 42% between runs, and threefold for 0.4.1's one building. Other tenants of the host may slow a core without making it wait, but that was not shown.
- The two builds' ranges of most commits overlap on both sites. So these runs do not confirm that one building carries more, nor that many carry less.
- At 5,000 a second, 0.5.0 took 29 to 36% more cores in each pair.
- The runs with simulated devices above are the verified pair of the one building. The 15 buildings have none.

## The campus at rest

Each build generated this site itself, from seed 63105. Every run served all 29 firings and passed every check.

| cores | 0.4.1 | `d6aaa8243` |
|---|---|---|
| Three coordinators | 0.40, 0.44, 0.44 | 0.48, 0.46, 0.49 |
| their reactors | 0.27, 0.28, 0.29 | 0.30, 0.29, 0.31 |
| their optimising compilers | 0.07, 0.08, 0.08 | 0.10, 0.10, 0.09 |
| All gateways | 0.18, 0.18, 0.18 | 0.18, 0.18, 0.18 |

The coordinators take 5 to 20% more than 0.4.1's in each pair. Their reactors alone exceed the target of 0.25.

## Not measured

- `SocketLanes.CONNECTIONS_A_LANE` at 1,600, which [may win back half of those cores](../decisions/processor-time/cold-coordinators.md#many-buildings-cost-more-than-in-041). It stays at 400.
  A gain of 5 to 12% is within the spread above, so it will take more than three runs to see.
