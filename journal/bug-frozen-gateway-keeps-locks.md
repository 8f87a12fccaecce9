# A gateway that was frozen by turns kept locks until that ended

**How it showed.** `checks/independent/run --lasting starved-gateways --lasting-seconds 40` lets gateways run for 10 ms in each 100. Devices that were locked in its first seconds
stayed so for 38 s, and acted only when the fault ended. [Strain](bug-gateway-overload.md) did not help, since the gateway was not behind.

**Cause.** A locked device that has gone to sleep must be called before it is told. A call takes longer than the gateway's 10 ms, so the gateway learnt of its end
at its next turn, when the device was asleep again. For a commit it also calls several times before it sends, and each freeze made it start those calls afresh.

**Fix.** A device whose lock is 2 s old listens for 500 ms after a call. A gateway that has twice seen a device's listening run out, untold, sends the outcome after its next call.

**Still open.** Firmware of 0.2.0 listens as briefly as before. After a freeze of 400 ms or more the gateway takes the radio's report of the call for lost.

**Cost.** Up to 3,000 µC for a call that finds an old lock and brings no outcome. That happens most where frames collide. In rough seeds 7000278 and 7000118, which failed before too, the mean
device spent 3% and 25% more, and in the second a damper now breaks `battery-bound`. How much of that is luck is not known, since any change to the radio gives a seed other losses.

**Test.** `StrainTest.anOutcomeReachesASleeperThoughTheGatewayFreezesDuringEachCall`. Each half of the fix has a planted bug, and `andThoughEachFreezeLastsHalfASecond` is expected to fail.
On 4 cells the independent check then passed that fault, in one run.
