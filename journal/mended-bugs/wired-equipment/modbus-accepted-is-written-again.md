# A write that was answered with "accepted" was made 46 times

**Showed.** The value stood after the first write, and the drive showed `fault`.

**Cause.** Exception 05 counted as a refusal, and a refused write was never read back.

**Fix.** It counts as accepted, with 10 s to show. Beyond that one code, any write that has been tried counts as made once a reading shows it, whatever its answer was.

**Tests.** `ModbusPortTest.exception05IsAnAcceptedWrite`, `CommittedWritesTest.aWriteThatIsAnsweredTooLateIsNotRepeatedOnceItShows`.
