# A room that is known by a number hides under another's alarm

**Found by.** An independent test of alarms, on real processes. Release 0.4.0 has it too.

**Showed.** With `rd h/calls (?bed)` and `alarm "call from bed", ?bed`, bed 1's alarm was acknowledged. Bed 2's call became its `latest_text`, and called nobody.

**Cause.** Texts of one match that differ only in numbers are one alarm, so that each new reading calls nobody. Nothing tells a number that names from one that measures.

**Fix.** `AlarmNumbers` says which fields of an `alarm` line measure. Only those may differ within one alarm. Any other number is treated as a word, also when the alarm's cause is judged. Taking only sensors' values for measurements was passed over: a temperature in a store bag would open an alarm at each change. A number after a tuple's first field that the rule compares by size still counts as a measurement, even if it names a bed.

**Cost.** `Alarm.wording`, in cluster version 5. A store bag's number that the rule never compares opens an alarm for each value.

**Tests.** The case `numbered-room-hides-under-another`, and three cases of `AlarmCauseTest`.
