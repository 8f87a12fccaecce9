# A drive that restarted at once between two writes was taken for overridden

**Found by.** The tester of the fix for [modbus-panel-stop-is-undone-for-ever](modbus-panel-stop-is-undone-for-ever.md), which brought it.

**Showed.** A drive restarted at the second write of a part, forgot the first, and was back within 0.9 s. It got neither, and showed `override`. One that was away for 4 s got both.

**Cause.** One unanswered write and then a first line that no longer stands is also just what a stop at the panel looks like, behind a write that is ignored.

**No guess can mend it.** The history of the expected failure was, request for request, that of `aStopAtThePanelIsNotUndoneWhileALaterLineIsIgnored`, which demands the opposite.

**Fix.** The site names a point that shows a restart. A changed register counts as an override only once that point has been read after it, and a restart makes all that is wanted owed again.
Without such a point it is an override, which `rouse hand-back` ends.

**Test.** `TakingBackTest.aDriveThatRestartsAtASecondWriteAndIsBackAtOnceGetsBoth`, which is the old test with that point.
