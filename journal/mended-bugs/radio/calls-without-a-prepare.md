# A device was called for ever and never asked

**How it showed.** A healthy sensor on a path that loses nothing was `unreachable` for each firing.

**Cause.** It could not guess its part, and so said nothing at a call. The scheduler sent the prepare only once the device was likely to be listening, which it never came to believe.

**Fix.** After six unanswered tries a call no longer counts as a question, and a device that slow calls have probably woken is asked whatever the odds. The bug's script has no such abort now.

**Cost.** A frame more for a device that is slow to answer.

**Test.** `SchedulerTest.aDeviceThatCannotGuessItsPartIsAskedEvenOnAPathThatLosesNothing`, and `slowCallsOverAPoorPathDoNotGoOnWithoutAFrame`.
