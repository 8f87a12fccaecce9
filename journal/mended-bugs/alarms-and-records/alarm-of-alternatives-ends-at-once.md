# The alarm of a rule with alternatives ended while its match lasted

**Found by.** `soak` seed 83001894, which failed `alarms-kept`. [The fix for rooms' alarms](alarm-closes-when-its-rule-names-another-room.md) caused it, so no release has it.

**Showed.** With `rd any` or `or`, an alarm turned `returned` within a second, and closed once acknowledged, unless every alternative was met.

**Cause.** The search for the alarm's cause took the alternatives in a form in which each is a plain `rd`.

**Fix.** They stay alternatives.

**Test.** `AlarmCauseTest#anAlarmLastsJustAsLongAsItsMatchWhateverKindsOfLineThatHas`. No check of the simulation asks whether an alarm lasts; this seed showed it only through a count.
