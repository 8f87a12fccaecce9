# A gateway's question stopped a coordinator that was starting

**Found by** `checks/independent/run --peak --blackouts --seed 75301`. No release has it.

**Showed.** After a power cut of all five coordinators, one exited at once with a `NullPointerException`.

**Cause.** [A fix for gateways](gateway-stays-with-an-ignorant-coordinator.md) made `GatewayService` ask its node whether the directory is the latest. It listens from the middle of the node's constructor, so a question could come before the part that answers existed.

**Fix.** It asks only once it has a directory, which the finished node gives it. The answer is the same. Listening later was passed over, since that changes when gateways are heard.

**Test.** `GatewayServiceTest`. The run at peak load has not been repeated.
