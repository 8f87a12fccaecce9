# A drive that restarted got half a part

**Showed.** A drive that restarted between a part's two writes got only the second again, and the part showed `applied`.

**Cause.** Writes were retired one by one.

**Fix.** `OwedWrites` lets them go together, once one survey shows them all, and sends all again after a request that went unanswered.

**Cost.** A write may be repeated.

**Test.** `CommittedWritesTest.aDriveThatRestartsBetweenTwoWritesGetsBothAgain` and `aPartThatNeverStoodWholeIsNotAcknowledged`.
