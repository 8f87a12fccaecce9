# A replay split a person's transaction

**Found by.** An independent test of `rouse replay`.

**Showed.** The `then` between a valve and a pump was lost, an interlock refused the pump in both runs, and they "would have done the same".

**Cause.** Each line was sent as a transaction of its own, and the answers were ignored.

**Fix.** A transaction is sent whole, with its stages and `under holds`. Its bags all join the replay's scope, so that a hold or interlock on one stops the others. Its answer is counted, and shows as a difference if only one version commits it.

**Cost.** Larger scopes.

**Tests.** `RecordedLinesTest`, and `ReplayTest#aNewInterlockStopsAllOfATransactionAndARefusalIsTold`.
