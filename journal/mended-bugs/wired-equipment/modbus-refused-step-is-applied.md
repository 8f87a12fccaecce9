# A refused write of one step was applied

**Found by.** An independent test of the connectors, on real processes with mock equipment.

**Showed.** At a scale of 0.5, a write from 2 to 2.5 was refused or lost once. The part was `applied`, and the register stayed at 2.

**Cause.** A scaled register had a second tolerance, of one step. And one count of failures stood for "refused", "lost", "taken back" and "accepted before a silence", after any of which a reading within tolerance counted.

**Fix.** The step is gone. An owed command records which of those it has been through (`Actuator.Past`). A reading that has not moved shows it only after an accepted write, or if the write would change nothing. That holds under a site's `tolerance` too.

**A wrong guess.** Without the step, two of CI's 300 seeds failed, since a `feedback` register that keeps even steps waited its full 10 s at each command. Rounded feedback that is next to the command is now final at once.

**Cost.** A command that the equipment rounds back to where it stood takes 2 s to be applied, even if it is one step away. If such a write is never answered in time, it is repeated and its part becomes `overdue`. Equipment that drops a step of more than 2% needs a `tolerance`.

**Test.** `FailedRequestsTest.aModbusCommandStandsWholeIfAndOnlyIfItCommitted`. One row of `RegisterTest` demanded the step, and now forbids it.
