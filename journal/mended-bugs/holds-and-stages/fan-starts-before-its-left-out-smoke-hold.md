# A fan started before its left-out smoke hold

**Found by** a trial of 0.5.0 on real processes.

**Showed.** After a gateway's outage a rule's `put` reached the fans first, and they ran for up to a second during smoke.

**Cause.** The hold went first only once the log said that the device was back. The put's own vote was the first that was heard of it.

**Fix.** A command that would move an output anywhere but to its committed value waits, whatever the health, and asks after the device. See [An output has one future](../../decisions/holds-and-stages/an-output-has-one-future.md).

**Cost.** Such a command waits for the delivery.

**Tests.** `CatchUpTest#aPutDoesNotStartAFanBeforeItsLeftOutHoldWhenTheGatewayReturns`.
