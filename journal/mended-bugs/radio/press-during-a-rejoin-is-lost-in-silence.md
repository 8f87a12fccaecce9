# A press during a slow join was lost with no alarm

**Found by** a trial of 0.5.0 on real processes.

**Showed.** A call button could not join for 15 s. Its press left no commit, `overflow` or `missed`.

**Cause.** A blank device keeps 16 events in RAM for 10 s, and dropped the rest untold. A power cut took them too, and the news of an abandoned backlog with them.

**Fix.** Each such loss is reported as an overflow at the join. A blank device writes one overflow to flash at its first event, which a boot finds and a join erases. The event itself is still lost after 10 s: a new unit that was pressed on the bench must not act when it is installed.

**Cost.** It needs new firmware. A new unit that was pressed before it joined raises `overflow`.

**Test.** `BlankDeviceTest.anEventIsToldOrItsLossIs` and `theLossOfItsBacklogOutlastsAPowerCut`.
