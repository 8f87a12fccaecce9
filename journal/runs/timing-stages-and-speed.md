# Timing held stages and the shorter firing against 0.4.1

**The question.** What do [held stages](../decisions/holds-and-stages/held-stages.md) and [the shorter firing](../decisions/processor-time/shorter-firing.md) gain together, on the full campus and on real processes?

**The answer.** In safe order the p99 falls by 38%, the p50 by 15% and the charge by 9%. The coordinators use as much processor time as before. **Every target is missed.**

## The runs

`8ff0ed9c5` and 0.4.1 (`e010ea1e`) ran in turns on an idle virtual machine with 32 AMD EPYC cores. Nothing was tuned to the seed. Both played the same files,
which the reference generator wrote, since 0.4.1 has no `--ordered`. To write such a scenario and play it:

```sh
./rouse generate campus-peak SCENARIO --ordered --seconds 20 --seed 41377
benchmarks/scenario SCENARIO --out RECORD    # in each checkout
benchmarks/phases RECORD
```

Each of the six runs served all 40,386 firings within 1 s, and passed every check.

| every run | 0.4.1 | `8ff0ed9c5` | target |
|---|---|---|---|
| wait p99, ms | 503, 502, 502 | **309, 311, 312** | 280 |
| p99 of `purge`, ms | 588, 591, 583 | **357, 362, 355** | 340 |
| wait p50, ms | 105, 104, 104 | **88, 89, 88** | 80 |
| charge a firing, µC | 1,396, 1,365, 1,373 | **1,252, 1,258, 1,253** | 1,100 |
| the same, as each reports it | 1,039, 1,016, 1,022 | the same | |
| all charge, C | 83.3, 81.5, 81.9 | 74.7, 75.1, 74.8 | |
| all charge over the served firings, µC | 2,064, 2,018, 2,029 | 1,851, 1,859, 1,852 | |
| cores of three coordinators | 4.22, 4.17, 4.16 | **4.13, 4.17, 4.09** | half of 0.4.1's |
| cores of all gateways | 2.69, 2.65, 2.68 | 2.53, 2.61, 2.55 | |
| wait p99.9, ms | 682, 692, 675 | 427, 455, 440 | |
| longest wait, ms | 955, 921, 909 | 816, 885, 907 | |
| p99 of the worst cell, ms | 837, 846, 768 | 527, 885, 532 | |
| p99 of `smoke`, ms | 376, 445, 301 | 438, 326, 395 | |
| half applied p99, ms | 376, 379, 374 | 138, 133, 141 | |
| longest lock, s | 6.3, 3.3, 10.4 | 10.5, 4.7, 9.9 | |
| hardware lag p99, ms | 1.35, 1.35, 1.35 | 1.35, 1.25, 1.30 | |

0.4.1 divides its charge by follow-ups too. So its charge a firing here is its total over the 59,690 firings that `8ff0ed9c5` counts, which include the warm-up's.
The served firings leave the warm-up out, while the meters do not, so that row only compares the two.

## A first attempt, which failed

It played the ordered and then the plain peak in each turn, with `29b1e2d4a`. All three of that commit's turns were stopped after 400 s, with no figures.
Its check `SafetyStands` took time in proportion to devices times commits, which `8ff0ed9c5` mends. 0.4.1's runs served every firing and passed every check:

| 0.4.1 | ordered | plain |
|---|---|---|
| wait p50, ms | 137, 115, 119 | 86, 78, 78 |
| wait p99, ms | 579, 518, 525 | 248, 238, 235 |
| p99 of `purge`, ms | 659, 595, 613 | 271, 263, 258 |
| charge a firing, µC | 2,374, 1,484, 1,525 | 1,219, 1,083, 1,081 |
| cores of three coordinators | 5.04, 4.99, 5.22 | 4.13, 4.12, 4.16 |
| cores of all gateways | 3.06, 3.19, 3.29 | 2.76, 2.70, 2.74 |
| hardware lag p99, ms | 25.00, 1.90, 1.95 | 2.75, 1.45, 1.25 |

That machine's host was busy: its processors waited 514, 72 and 46 s for it, against about 1 s in each run above. The same commit took a fifth more cores there, so compare only runs that took turns.

## Not measured

- The plain peak with this release's changes, so whether it is no slower and costs no more than in 0.4.1. The target for the coordinators' cores was set for that peak.
- One building's most with ideal cells. [node-time.md](../decisions/processor-time/node-time.md) has the earlier runs.
- The mends after `8ff0ed9c5`. Some change the radio, such as `5d63a756d`, which hurries acknowledgements only within a share of the allowance.
