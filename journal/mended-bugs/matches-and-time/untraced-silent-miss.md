# A rule that is slowed for a battery waits with nothing on record

**Found by** soak seed 10400767, which fails `no-silent-miss` in 0.4.0. A match lasted for two minutes with no attempt.

**Cause.** Its sensor had an allowance of 0.1 µA and had overspent it. `BatteryAdmission.waitUs` told the rule to wait for
5,600 s, and `FiringBackoff` waits before an attempt begins, so nothing is recorded. The match is `missed` once it ends, but
while it lasts the history does not say why the rule does nothing.

**Fix.** A match that has waited 25 s for a battery, with nothing on record, gets one `budget` attempt that names the device (`LongWaits`).

At first every wait beyond the rule's deadline got one. That put failures into the history of a rule that merely follows a restless reading slowly, whose match has its commits.

**Cost.** None. Such a match no longer gets a `missed` attempt as well when it ends.

**Test.** `HeldBackRulesTest.aLastingMatchOfASlowedRuleIsOnRecordWithinTwoMinutes`.
