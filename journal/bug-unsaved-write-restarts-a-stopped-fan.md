# A write that never reached the gateway's disk starts a stopped fan again

**Found by.** A review of [the fix for a gateway's restart](bug-gateway-restart-restarts-a-stopped-fan.md).

**Showed.** In a directed test, a fan at 0 took 80, and its gateway died before saving the answer. The fan was stopped at its panel. The gateway returned, with or without its files, and wrote 80.

**Cause.** A write that was never sent leaves the same files and the same register as one that was made and undone.

**Fix.** Just before it writes a value over 0 or `false`, the gateway saves the time. A refusal erases that note. If a later gateway finds the note, over 20 s old, and the output stopped, it [presumes an override](bug-late-first-join-is-an-override.md). So does one without files that owes a start. The part stays pending until a hand-back, or until a `safety` stop drops it.

**Cost.** One more sync before each such write, and new fields in the gateway's file and its roster. A start in doubt waits for a person even at `safety`, and so do the later lines of its part.

**Still open.** A gateway that is back within 20 s makes the write. So does one whose start was the end of a hold, which waits for no disk, and the new gateway after a forced move.
The first try had no such time. It left committed starts unmade after a plain crash, at three moments of `CommittedWritesTest` and at the seed 103 of `soak --wired`, which fails `no-false-override`. A crash just before the write, and one just after it with a stop at the panel, leave the same files and registers. So those tests and the expected failure cannot all pass.

**Tests.** `OverrideTest.aStopIsNotUndoneByAGatewayWhoseDiskLacksTheAcceptedWrite`, and the case `unsaved-start-is-not-repeated`. `aStopIsNotUndoneByAGatewayThatLacksTheAcceptedWriteAndIsBackAtOnce` is expected to fail.

**A fix that was undone.** The 20 s go by the date, so a step can mislead them. Using the steady clock from the gateway's start made one that booted with a stale date start a stopped fan, as an independent test found. Taking the longer of the two ages is untried.
