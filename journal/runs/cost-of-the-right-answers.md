# What the fixes of wrong answers cost the main job

**The question.** The match timeline, the waits under holds and the logged alarms all lie on the path of a firing. The fixes of 0.3.0 lost speed unnoticed, so this time it was measured.

**Method.** `benchmarks/scenario campus-peak --seconds 20 --seed SEED`, on real processes and an otherwise idle machine with 32 AMD EPYC cores, alternately with 0.3.0 (`057b81c8`).
Every run served every firing, and broke no promise.

| commit | seed | p99, ms | 0.3.0 | p50, ms | 0.3.0 | cores of coordinators | 0.3.0 |
|---|---|---|---|---|---|---|---|
| `77b20461` | 31001 | 245 | 239 | 70 | 69 | 6.28 | 5.66 |
| | 31001 | 245 | 242 | 69 | 70 | 5.92 | 6.01 |
| | 31001 | 241 | 245 | 69 | 69 | 5.96 | 5.32 |
| `6dc51239` | 31101 | 241 | 265 | 71 | 88 | 6.56 | 7.13 |
| | 31102 | 254 | 252 | 72 | 72 | 6.61 | 6.52 |
| | 31103 | 242 | 244 | 70 | 71 | 5.61 | 6.14 |

0.3.0's run of seed 31101 was disturbed: its processors waited 224 s for the host's, and its hardware lag was 4.2 ms. It shows no gain. The other five pairs differ by 2.5% at most, in both directions.
The cost of each fix by itself was not measured.
