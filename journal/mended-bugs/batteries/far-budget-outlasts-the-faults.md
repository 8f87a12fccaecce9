# Rounds that failed in another building paced a rule for two hours

**Found by.** A sweep of the seeded simulation.

**Showed.** In seed 9105621 a rule aborted with `budget` on an actuator of another building, and was not tried again in the remaining 92 s, though it matched.

**Cause.** Neither that refusal nor the leader's wrong date had a part in it. The rule also read a sensor of 0.3 µA at home. Three rounds woke that, and then failed in the other building: twice for lack of a gateway, and once by giving way.
That shard excused them, as it can see such troubles end. The home saw only that they were let go, held two against the rule, and paced it for 7,800 s. In one building the same failures would have been free.

**Fix.** An abort names the bag at which another shard stopped the round. Every other shard takes that for a trouble of the rule, like one of its own: the first three failures are not held against it.
Later ones are excused as in [far-device-locks-its-rule-out](far-device-locks-its-rule-out.md).

**Cost.** A device can be woken in vain three more times before its rule is paced, as it already could by a trouble in its own building. The abort's new field is not logged, and 0.2.0 ignores it.

**What it leaves.** Rounds that are lost with a leader still count. With four changes of leader in five seconds while the far device was jammed, a rule with a fan of 1 µA stayed paced, as in [long-lockout](long-lockout.md).

**Tests.** `FarDeviceLockoutTest.aRuleIsBackOnceItsFarDamperAnswersThoughEachNewLeaderThereHadItWakeTheFanAtHome`, which fails without the fix. `FailingSeedsTest` keeps the seed.
