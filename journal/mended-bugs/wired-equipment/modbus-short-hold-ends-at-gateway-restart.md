# A brief hold on wired equipment ended when its gateway restarted

**Found by.** A tester of the clients and connectors, on real processes.

**Showed.** A `safety` hold of 45 s on a wired fan ended after 6.4 s when the gateway was restarted, and after 3.7 s when only a `deadband` was edited.

**Cause.** The gateway runs the firmware's `HoldTimers`, which take each start for a power cut, and end every hold of a minute or less. The drive had kept its power. The boot then made the shard drop the hold too.

**Fix.** The shard's steady clock ran meanwhile, and a gateway starts equipment only from a roster. So the shard counts a wired brief hold from when it is applied, and the roster says what is left. The boot says that the holds go on, and the shard then keeps them.
A gateway of 0.2.0 does not say so, and both sides end the hold as before.

Weighed and not built: noting the time left on the gateway's disk. The hold would outlast its listing by the whole outage.

**Cost.** One entry in the log for each brief hold on wired equipment, and two fields. It needs cluster version 3.

**Test.** `WiredFanTest.aBriefHoldLastsItsTimeThroughARestartOfTheGatewayOrAnEditThatKeepsTheMapping`.
