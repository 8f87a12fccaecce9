# `plan` judged rules on the clock by the old time zone

**Found by.** A tester of the operators' procedures, by reading.

**Showed.** For an edit that moved the site to another zone, "Fires at once" listed a new rule for the old hour, and neither a new nor an unchanged one for the new hour.

**Cause.** It read the bag `clock` from the cluster, and looked only at rules whose text or devices had changed.

**Fix.** With a new zone it works the clock out, and looks at every rule that reads it.

**Cost.** It then goes by the clock of the machine that it runs on.

**Not covered.** It does not tell of the moments that a step forward passes over.

**Test.** `ForecastTest.rulesOnTheClockAreJudgedByTheNewTimeZone`.
