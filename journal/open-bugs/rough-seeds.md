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
