# An event that waited in its bag hid another's missed match

**Found by.** The tester of the fix for [served-press-is-also-missed](served-press-is-also-missed.md), which brought it.

**Showed.** While an unknown badge waited, a badge that came late and had been allowed meanwhile left no record and no alarm.

**Cause.** A match was taken to last while any event fitted its line.

**Fix.** It lasts while the event that it would take is there.

**Cost.** None. Two presses that wait together still get one record between them, as only the first is any match's.

**Test.** `LateReadingsTest.anEventThatNeverMatchedHidesNoOther`.
