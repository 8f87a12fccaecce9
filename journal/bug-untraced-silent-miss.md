# A rule that is slowed for a battery waits with nothing on record

**Open.** `HeldBackRulesTest` shows it.

**Found by** soak seed 10400767, which fails `no-silent-miss` in 0.4.0. A match lasted for two minutes with no attempt.

**Cause.** Its sensor had an allowance of 0.1 µA and had overspent it. `BatteryAdmission.waitUs` told the rule to wait for
5,600 s, and `FiringBackoff` waits before an attempt begins, so nothing is recorded. The match is `missed` once it ends, but
while it lasts the history does not say why the rule does nothing.

**Not tried.** Record one `budget` attempt when the wait is longer than the rule's deadline.
