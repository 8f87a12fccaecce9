# `where has` dropped a line with no warning

**Found by.** An independent test of the rule language.

**Showed.** When a fan was put out of service, a `safety` rule lost its line for it, and `check` said nothing.

**Cause.** `Globs.has` skipped such devices without the warning that a glob gives.

**Fix.** `has` and `lacks`, in a loop, a `where` or an expression, warn when only devices that are out of service match.

**Cost.** None.

**Tests.** `PresencesTest`.
