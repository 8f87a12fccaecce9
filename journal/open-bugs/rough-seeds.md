# Rough cells miss other time limits

**Found by.** `soak --rough`. All these seeds have far links, and `OpenSeedsTest` plays them.

| Seeds | Workload | Check | Cause |
|---|---|---|---|
| 61500019 | `power-back` | `shown-in-time` | [A poll waited behind other calls](applied-shown-late.md). Mended. |
| 10500111 | `power-back` | `shown-in-time` | It had stopped failing before it was traced. |
| 61500054 | `daylight` | `starved` | [The votes of 81 blinds collided](collisions-collapse-a-cell.md#traced-frame-by-frame). Mended. |
| 10500015 | `read-all` | `no-bag-blocked` | [A read that is too wide](wide-read-never-commits.md#refusals) ran out of time thrice, naming the same sensor. |

**Still open.** Seed 10500015 is refused with its cause and an alarm, and so fails `slow-recovery`. Other wide reads can still fail `no-bag-blocked`, since every result names a bag.

**A sweep.** Of 500 new seeds from 72500001, 23 failed before these fixes, and 14 after.

| Kind | Seeds that fail | |
|---|---|---|
| A read of 45 or more far sensors in a cell | 8 | 72500049, for one |
| A read of 20 to 26 restless far sensors, with hidden pairs; untraced | 2 | 72500134, 72500262 |
| Over 100 far dampers whose frames collide | 2 | 72500209, 72500321 |
| A far cell with hidden pairs after an outage | 2 | 72500022 passed before. 72500030 had a lock of 31.2 s, and [is mended](../mended-bugs/matches-and-time/repeat-in-two-frames-keeps-a-lock.md). |

**Seed 3006 moved here.** It is a read of 48 far sensors in each of two cells, with hidden pairs. In 0.5.0 three rounds that ran out of time named one sensor within 27 s, with a commit between them, and a fourth named another.
With the timing after 0.5.0, three in a row name it over 45 s, and `no-bag-blocked` allows 30 s. The same site and radio were played with the seeds 3001 to 3021:

| | 0.5.0 | after it |
|---|---|---|
| Commits of the read | 42 | 41 |
| Rounds that ran out of time | 63 | 58 |
| Seeds with no commit of it | 6 | 4 |
| Seeds that fail `no-rule-starved` | 2 | 1 |
| Seeds that fail `no-bag-blocked` | 0 | 2 |

So the read is served no worse. Seed 3934, with 55 sensors a cell on the same radio, took its place in `OpenSeedsTest.everyPromiseHoldsBesideARuleThatPlanRefuses` and in `WideRulesTest`.

**A far device can be minutes late for its first join.** It pauses for about 15 s between tries by then, and a try and its answer both arrive 0.26 of the time. In seed 77380038 the last of 363 devices joins at 273 s, 96 s after the one before, as in 0.5.0.
A run gives up after 120 s with no join, so a change of timing can stop this seed before time 0. Letting every welcome lapse after a second did: one device had not got its token to the gateway by 305 s, though no other had asked to join since 186 s.
