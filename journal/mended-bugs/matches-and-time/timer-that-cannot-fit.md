# A timer as long as its window passed the check

**Showed.** `when for 1m` on one minute of the clock was accepted, though its match ends as it becomes due.

**Cause.** Only a longer timer was refused.

**Fix.** One that is as long is refused too, and so is named one as long as its event's life. A stored site still opens, with a warning.

**Cost.** Such a rule must be mended before the next `apply`.

**Tests.** `DeadRulesTest`.
