# A held stage split when a device refused

**Found** by an independent test on real processes. An override of a heater let a stage open its damper while a `safety` hold kept its fan off.

**Cause.** A stage stayed whole only while the first obstacle of its last attempt was a hold. Any other failure split it for good.

**Fix.** A follow-up has all that its stage owes. It goes without a device only if that is known not to answer, which a shard reports after every other guard has passed. If anything
else then stops the rest, the next attempt is whole again.

**Cost.** A faulty or overridden device holds up its whole stage. The rest waits for a dead one for up to an attempt's deadline, which is 2 s at first and at most 25 s.

**Tests.** `WholeStageTest` crosses a hold with overrides, dead devices, failovers and a dead gateway.
