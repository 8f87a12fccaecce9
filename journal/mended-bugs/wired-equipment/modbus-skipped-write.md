# A narrowed range dropped a write in silence

**Showed.** After a range was narrowed, a commit left the fan at 0 and showed `applied`, and `rd` vouched for the old value.

**Cause.** `WiredBoard.drive` dropped a value that was out of range.

**Fix.** It writes the nearest value in range, and a part that reads a tuple which the register never held gets `nok`.

**Cost.** Narrowing a range now moves an output that stands outside it.

**Test.** `CommittedWritesTest.aValueFromBeforeItsRangeWasNarrowedIsWrittenAsTheNearestAndNotVouchedFor`.
