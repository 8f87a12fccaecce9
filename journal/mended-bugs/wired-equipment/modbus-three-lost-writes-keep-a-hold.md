# Three lost writes left a `safety` stop unwritten

**Found by.** The tester of the fix for [modbus-slow-write-not-kept-repeats-for-ever](modbus-slow-write-not-kept-repeats-for-ever.md), which brought it.

**Showed.** A drive lost its writes for 5 s. A committed stop and the end of a hold were never written, and it showed `override`.

**Cause.** Three unanswered tries counted as a write that was taken and not kept, even if the register had never moved.

**Fix.** They count so only once the register shows something else than before the first.

**Cost.** A slow drive that already stands at its own limit is written again and again, until its register moves.

**Test.** `CommittedWritesTest.aWriteThatIsLostAgainAndAgainIsMadeWhenTheDriveTakesWrites`.
