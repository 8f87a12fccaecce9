# A shelved alarm calls again with a new reading

**Found by.** An independent test of [the fix for shelving](shelving-one-alarm-silences-others.md), on real processes. Release 0.4.0 does not have it.

**Showed.** "The cupboard reads 9" was shelved. The cause ended and came again as "reads 10", which was not shelved.

**Cause.** A shelving covers one text, since [a number may name a room](../matches-and-time/numbered-room-hides-under-another.md).

**Fix.** A shelving covers the alarm's wording, which leaves out its measurements and keeps its names.

**Tests.** The case `shelved-alarm-calls-with-a-new-reading`, and `AlarmCauseTest.aShelvedAlarmStaysShelvedWhenItReturnsWithAnotherReading`.
