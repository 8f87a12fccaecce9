# A hold that had ended behind a refused write was listed again

**Found by.** The tester of the fix for [modbus-refused-write-keeps-hold-for-ever](modbus-refused-write-keeps-hold-for-ever.md), on real processes.

**Showed.** A pump stopped after its 12 s, and was shown as held on for 12 s more.

**Cause.** The shard dates a wired brief hold when its whole part is applied, and the end of a brief hold was not reported.

**Fix.** Wired equipment reports the end of every hold.

**Cost.** One sample for each.

**Test.** `CommittedWritesTest.aHoldEndsAlthoughTheRestOfItsOwnPartIsRefused`.
