# An edit lines up the late readings of two sensors

**Found by** trying [the case of seed 96200510](edit-shuffles-late-readings.md) with two sensors.

**Shows.** A rule needs two sensors at once, and is edited while both are unheard. Each had fitted for 2 s, 10 s apart. When their readings arrive, the rule records a sure `missed`. Nothing fires.

**Cause,** by reading. Readings from before an edit are put a microsecond apart just after it, bag by bag, so the first steps of both share a time.
The order of arrival is no help between two bags. They need their own times, from before the timeline's start. The same shuffle may also hide a match, which was not tried.

**Fix.** [A timeline keeps true times across an edit](../../decisions/rules/true-times-across-an-edit.md).

**Test.** `PausedTimersTest#readingsOfTwoSensorsFromBeforeAnEditMakeNoFalseMiss`, which failed before.
