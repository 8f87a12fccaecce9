# A code that an `if` tests hid under another's alarm

**Found by.** An independent test of [the fix for numbered rooms](numbered-room-hides-under-another.md), on real processes.

**Showed.** With `rd h/panel ("zone", ?zone); if ?zone != 0`, a leak in zone 2 joined the acknowledged alarm of zone 1. With the same test in the pattern, it had its own.

**Cause.** A sensor's number was a measurement whenever its pattern had no condition.

**Fix.** It is a name if the rule tests it with `=` or `!=`, and never by size.

**Tests.** The case `code-tested-by-if-hides-under-another`, and `AlarmCauseTest#aCodeThatAnIfTestsIsAName`.
