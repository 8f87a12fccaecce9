# An `init` that failed halfway said that nothing had changed

**Found by.** A tester of an operator's work, on real processes.

**Showed.** `rouse init --stolen` met a full disk after it had changed a cell's secret, and exited with 2.

**Cause.** Every failure to read or write a file counted as bad input.

**Fix.** One that comes while it issues exits with 1, and says to copy nothing until the command has succeeded.

**Cost.** None.

**Test.** `CommandLineTest.anInitThatFailsHalfwayDoesNotSayThatNothingChanged`.
