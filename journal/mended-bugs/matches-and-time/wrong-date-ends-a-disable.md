# A restart with a wrong date ended a disable

**Found by.** An independent test of [the fix for outages](../alarms-and-records/coordinator-outage-hides-an-excursion.md), on real processes. No release has it.

**Showed.** A rule was disabled for 8 hours. The coordinator restarted with its date a day ahead, and the rule started its fan.

**Cause.** A disable counted the least that an outage may have lasted, and the date was taken for that least. A date proves no least.

**Fix.** A disable counts none of an outage, like a timed hold.

**Passed over.** Counting the date for `safety` rules only: people work on smoke fans too. Asking a majority for the date: one time server sets them all.

**Cost.** An outage of all coordinators lengthens a disable by its own length, as in 0.4.0, even that of a `safety` rule. The alarm `disabled` stays open meanwhile.

**Test.** `AlarmCauseTest.aDisableHasAllItsTimeAfterAnOutageWhateverTheDateSays`, and the case `wrong-date-ends-a-disable`.
