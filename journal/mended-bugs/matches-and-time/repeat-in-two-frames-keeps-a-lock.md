# A repeat that took two frames kept its locks for over 30 s

**Found by.** `soak --rough`, seed 72500030. It has shown only in the simulation.

**How it showed.** A far button, in a cell with hidden pairs, was pressed throughout an outage of the coordinators. Its eight offers stayed locked for 31.2 s after the outage.

**Cause.** Its eight samples and eight votes filled a frame, and the word that it was asleep followed at once in a second. Of 13 such pairs in a row, none came whole. A gateway that hears only the first frame is not told to call the device.

Two other cells kept locks for 40 and 72 s. The seed began to fail with [the mends for collisions](../../open-bugs/collisions-collapse-a-cell.md), but the packing is older.

**Fix.** A sleeping device that repeats its votes leaves out its newest samples, if all then fits one frame. They follow once the oldest are logged.

| 80 cells of 17 far rooms with hidden pairs, after an outage | Break a promise | Recover slowly |
|---|---|---|
| Before the mends for collisions | 1 | 6 |
| With them | 2 | 3 |
| With this fix | 0 | 3 |

**Cost.** Some samples come one exchange later. The frames' format is the same. Older firmware keeps the fault.

**Test.** `ShortOfAirtimeTest.aButtonThatWasPressedThroughAnOutageLosesItsLocksInTime`.

**What stays.** Seed 72500022 still fails `slow-recovery`. No frame of its button reaches the gateway for about 30 s after the outage, though the one that then comes has all that it has to say.
