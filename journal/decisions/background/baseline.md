# The baseline

Commit `ce88d3d`, tagged `baseline`, is the first that plays the whole campus on real processes. Later versions are
measured against it. Each figure is one run of `benchmarks/scenario`, seed 11, after 20 s of warm-up. Real runs had a
virtual machine with 32 cores to themselves. The scenarios came from the reference script whose shape `rouse generate`
follows; one seed does not give the same rows in both.

| scenario | protocol | played by | scored | served | within 1 s | wait p50 / p99 ms | µC a firing | lag p99 ms | violations |
|---|---|---|---|---|---|---|---|---|---|
| `campus-peak --load 0.1` | textbook | run | 60 s | 11,908 of 11,912 | 99.38% | 139 / 843 | 2,965 | 0.45 | none |
| the same | textbook | sim | 60 s | 11,907 of 11,912 | 99.24% | 135 / 898 | 2,927 | | none |
| `campus-peak` | textbook | run | 20 s | 32,578 of 40,144 | 64.5% | 460 / endless | 6,835 | 17 | **66** |
| `hot-tuple` | textbook | run | 25 s | 311 of 587 | 0.7% | 58,739 / endless | 27,314 | 0.5 | none |
| `storm` | textbook | sim | 1 h | 57 of 57 | 0% | 1,787 / 3,364 | 256,258 | | none |
| `campus-peak` | wake-aware | run | 30 s | 60,227 of 60,231 | 98.97% | 94 / 1,014 | 3,020 | 40 | none |
| the same | wake-aware | sim | 30 s | 60,220 of 60,231 | 99.62% | 84 / 585 | 2,001 | | none |

At a tenth of the load, the simulation is within 3% of real processes at p50 and 7% at p99.

Two things fall short at this commit.

- **The saturated textbook broke the time bounds.** Outcomes queued behind prepares, so 51 locks outlasted 30 s (the
  longest 45.7 s) and 15 actions came late. No safety check failed. `287ef3b` puts outcomes first. At `2010827` (seed 13,
  15 s) there was no violation, and 27,182 of 29,840 were served; but the longest lock was 29.2 s, which is no margin.
- **The machine was too small for the peak,** as the lag shows. [real-processes.md](../processor-time/real-processes.md) says why.
