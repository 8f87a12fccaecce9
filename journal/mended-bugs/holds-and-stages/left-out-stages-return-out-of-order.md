# Left-out stages returned out of order

**Found by** a trial of 0.5.0 on real processes.

**Showed.** After a gateway's outage a pump started up to 3.6 s before the valve of its earlier stage opened.

**Cause.** Each device's left-out parts were delivered by themselves.

**Fix.** An output waits until those of its commit's earlier stages stand, or have been asked again and found absent. Another building is asked. A circle gives way at its weakest commit, with the alarm `out-of-order`. See [An output has one future](../../decisions/holds-and-stages/an-output-has-one-future.md).

**Cost.** A wait of 4 s while an earlier device is still absent, or four wake periods more. Commits from before cluster version 7 have no order.

**Tests.** `ReturnOrderTest`, and `WiredReturnTest#aPumpIsNotWrittenBeforeTheValveOfItsEarlierStage`.
