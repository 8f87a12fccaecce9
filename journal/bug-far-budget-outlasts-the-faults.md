# A rule was not tried for 90 s after a far device refused it (open)

**Found by.** A sweep of the seeded simulation.

**Showed.** In seed 9105621 a rule aborted with `budget` on an actuator of another building, and was not tried again in the remaining 92 s, though it matched.

**Not traced, and no fix tried,** for lack of time. It looks like [far-device-locks-its-rule-out](bug-far-device-locks-its-rule-out.md) or [long-lockout](bug-long-lockout.md). Its leader's clock had jumped by a day.

**Test.** `FailingSeedsTest.aRuleIsTriedAgainAfterItsFarDeviceRefusedIt` is the expected failure.
