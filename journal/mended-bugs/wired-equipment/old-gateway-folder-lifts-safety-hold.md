# A gateway on an old copy of its folder forgot a hold

**Found by.** A tester of the clients and connectors, on real processes.

**Showed.** A fan was locked out by a `safety` hold, and its gateway restarted on a copy of its folder from just before. A `comfort` command then started the fan, while every list showed the hold in force.

**Cause.** A gateway knew its files for old only by a sample that they lacked, and quiet equipment has few. The floor cannot tell, since it also passes aborted parts that the gateway never saw.

**Fix.** The shard logs the highest part that the equipment has acknowledged, and gives it in the roster. A gateway whose files have not seen the end of that part joins afresh.

**Cost.** One more fact for each part of wired equipment, in the same entry as its acknowledgement. It needs cluster version 3.

**Test.** `WiredFanTest.aGatewayWhoseDiskIsPutBackFromACopyKeepsToTheHoldsThatTheShardHas`.
