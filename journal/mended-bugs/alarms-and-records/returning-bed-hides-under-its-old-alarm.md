# A bed that called again hid under its acknowledged alarm

**Found by.** An independent test of [the fix for numbered rooms](../matches-and-time/numbered-room-hides-under-another.md), with 31 rules and a webhook.

**Showed.** "ward 1 bed 2 reads 39" was acknowledged. It stayed open after that call had ended, since bed 1 was calling. Bed 2's next call notified no one.
So it went with a level that is a number, with `?bed + 100`, and with a name that `do` looks up.

**Cause.** A value counted as told if it stood anywhere in the text, so ward 1 passed for bed 1. A name that the actions find is not judged at all.

**Fix.** A value must stand beside its own fixed words. An alarm with a name that has none, or that the actions find, notifies again if the rule has raised another alarm since.
Matching the whole line was tried first. An edit that added a reading to the line then ended other rooms' alarms.
Judging such a name by running `do`'s lines was passed over: a change of the table in which it is looked up would end an alarm whose cause lasts.

**Cost.** Such an alarm still stays open until the whole match ends, and can notify again though its cause never left.

**Tests.** The case `returning-bed-hides-under-its-old-alarm`. In `AlarmCauseTest`, `aWardsNumberDoesNotPassForABeds`, `aReadingDoesNotPassForALevel` and `aNameThatTheActionsFindCallsPeopleWhenItReturnsButNotAtEachReading`.
