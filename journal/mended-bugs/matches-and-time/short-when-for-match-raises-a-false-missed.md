# A short `when for` match was recorded as missed

**Found by.** A tester of the core, on real processes.

**Showed.** A vacancy rule, `when for 10s none pir ("motion", _)`, raised "this safety rule did not act" after a lull of 3 s. So did a new rule whose door closed 2 s after the `apply`.

**Cause.** The match was dated by the device's last sample, though an expiry or the `apply` had begun it.

**Fix.** That of [when-for-with-a-second-line-is-missed-in-silence](when-for-with-a-second-line-is-missed-in-silence.md). An expiry is dated by when it was due, and a new rule's match by the rule.

**Cost.** None of its own.

**Tests.** `TimedMissTest.aLullThatBeginsWithAnEventsEndIsTimedFromThere`, `MissedTest.aNewRulesMatchIsNoOlderThanTheRule`.
