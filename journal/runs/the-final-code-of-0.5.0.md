# The final code of 0.5.0

**In safe order the p99 is 37% shorter than in 0.4.1, and every target is missed. On a busy host, one run left a firing unserved. An overloaded building now passes every check.**

Each comparison ran in turns, the older build first, on a fresh virtual machine with 32 AMD EPYC cores. Both builds played the same files, which the reference generator wrote, and each ran its own checks.
`1948f86ba` and `7476bc8b2` have the same code.

## The peak in safe order

`benchmarks/scenario campus-peak --ordered --seconds 20 --seed 64201`, a new seed. No check failed, and no leader changed after the start.

| every run | 0.4.1 | `1948f86ba` |
|---|---|---|
| the processors' wait for their host, s | 188, 50, 5 | 206, 16, 14 |
| hardware lag p99, ms | 6.20, 1.40, 1.30 | 18.25, 1.90, 1.90 |
| unserved, of 40,241 | 0, 0, 0 | **1**, 0, 0 |
| wait p50, ms | 149, 115, 114 | 107, 97, 91 |
| wait p99, ms | 582, 515, 516 | 356, 327, 316 |
| p99 of `purge`, ms | 661, 592, 599 | 432, 364, 367 |
| p99 of `smoke`, ms | 423, 376, 633 | 368, 363, 333 |
| longest wait, ms | 1,206, 998, 945 | endless, 1,324, 732 |
| half applied p99, ms | 423, 380, 383 | 250, 143, 142 |
| longest lock, s | 8.9, 7.9, 11.9 | 10.5, 5.3, 3.1 |
| charge a firing, µC | 1,858, 1,489, 1,470 | **2,240**, 1,339, 1,299 |
| coordinators' cores | 5.32, 4.61, 4.57 | 4.97, 4.74, 4.04 |
| gateways' cores | 3.00, 3.10, 3.04 | 3.20, 3.04, 2.63 |

- **The first run of `1948f86ba` was not traced,** and its record was not kept. Besides the unserved firing, it had 136 attempts that failed with `nok`, where the other five runs had none.
  It committed 59,359 of the 59,579 firings since time 0, so nearly all that it lost were in the warm-up, which is not measured. Its host was busy, but 0.4.1 lost none on a host that was nearly as busy.
- 0.4.1 divides its charge by follow-ups too, and reports 1,380, 1,105 and 1,091. The table scales that by its 80,246 or 80,247 commits since time 0, over the 59,579 firings.
- The medians are worse than [those of `d586d5124`](figures-of-0.5.0.md#the-main-job), on another seed and machine. So are 0.4.1's, apart from its p99. These runs do not say what the later mends cost.

## One overloaded building

`benchmarks/scenario campus-peak --cells 900 --buildings 1 --seconds 20 --seed 63101` is the site that showed [a wrong record](../mended-bugs/matches-and-time/busy-leader-blames-a-quiet-sensor.md).

| every run | before the mend, `a6a2618af` | `7476bc8b2` |
|---|---|---|
| the processors' wait for their host, s | 14, 1,545, 2 | 2, 87, 2 |
| violations, all of `honest-doubt` | **8**, no result, **2** | none |
| served, of 120,385 | 64,373, no result, 65,829 | 65,576, 65,109, 64,802 |
| within 1 s | 14%, no result, 16% | 17%, 15%, 16% |
| wait p50, s | 21.8, no result, 17.2 | 16.8, 18.6, 18.5 |
| p99 of `smoke`, ms | 440, no result, 320 | **596, 510, 590** |
| charge a firing, µC | 8,376, no result, 8,429 | 8,298, 8,533, 8,422 |
| longest lock, s | 10.1, no result, 13.0 | 12.4, 10.3, 12.5 |
| coordinators' cores | 2.31, no result, 2.42 | 2.30, 2.29, 2.40 |

- The run with no result had settled, and met its limit of 215 s while its record was being checked.
- The share served and the charge show no cost.
- **`smoke` was slower in all three runs** than in any of the five of `a6a2618af`, which with [the earlier ones](large-and-uneven-sites.md) took 320 to 440 ms. That was not traced. Other mends lie between the two builds too.
