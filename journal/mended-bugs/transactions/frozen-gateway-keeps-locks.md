# A gateway that was frozen by turns kept locks until that ended

**Found by.** The independent check.

**How it showed.** `checks/independent/run --lasting starved-gateways --lasting-seconds 40` lets gateways run for 10 ms in each 100. Devices that were locked in its first seconds
stayed so for 38 s, and acted only when the fault ended. [Strain](../../open-bugs/gateway-overload.md) did not help, since the gateway was not behind.

**Cause.** A locked device that has gone to sleep must be called before it is told. A call takes longer than the gateway's 10 ms, so the gateway learnt of its end
at its next turn, when the device was asleep again. For a commit it also calls several times before it sends, and each freeze made it start those calls afresh.

**The first fix.** A device whose lock is 2 s old listens for 500 ms after a call. A gateway that has twice seen a device's listening run out, untold, sends the outcome after its next call.
That left freezes of 400 ms or more, and firmware of 0.2.0, which listens as briefly as before. Longer listening would only have moved the limit.

**The fix.** A gateway that keeps learning of its calls too late does not wait to learn of the next. It hands the radio the call and enough copies of the outcomes to last until the devices
are awake (`CallEscort`). That needs nothing of the gateway after the call, and nothing new of the firmware. A gateway that is behind does not do it, since it would fall further behind.

**Cost.** Up to 3,000 µC for a call that finds an old lock and brings no outcome. That happens most where frames collide. In rough seeds 7000278 and 7000118, which failed before too, the mean
device spent 3% and 25% more after the first fix. How much of that is luck is not known, since any change to the radio gives a seed other losses.
The copies are about ten frames for each call that has an outcome, and go only while the gateway keeps freezing.

**Test.** `ProcessorPressureTest.anOutcomeReachesASleeperThoughTheGatewayFreezesDuringEachCall`, with freezes of up to 1.1 s. The first fix still serves a gateway that is behind, in
`anOutcomeReachesASleeperThoughTheGatewayIsFarBehind`. The independent check then kept both time bounds through 40 s of that fault, on seed 9202 with only 5 s of brief faults.
It failed `enough-commits`, with 79% of the `consult` requests where 80% must commit; the gateways were starved for two fifths of that short run.
