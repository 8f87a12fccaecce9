# An `overflow` alarm could never be ended

**Found by.** A tester of the operator's tools, on real processes.

**Showed.** Six lost presses left an alarm with no id, which outlasted a `resume` and a new unit.

**Cause.** It stood for a count that only grew.

**Fix.** From cluster version 3 the leader raises an alarm that can be acknowledged, as for the other kinds of loss, and empties the count. An older count becomes such an alarm at its device's next sample.

**Cost.** One more fact for each report of a loss. The alarm's `count` takes the place of the number in its text.

**Test.** `OverflowAlarmTest`.
