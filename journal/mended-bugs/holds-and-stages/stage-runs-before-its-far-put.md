# A stage ran before the put at another site above it

**Found** by an independent test on real processes. With the line down, the stages after a put to another site were applied while that was `pending`.

**Cause.** The open stage was worked out from parts and deliveries, and not from parcels.

**Fix.** A stage is over only once its parcels have their receipts. Refusing such lines was passed over, since sites that have them would no longer load.

**Cost.** The later stages wait while the line is down, even in a `safety` rule, and raise `waiting`.

**Tests.** `PutAtAnotherSiteTest#noStageRunsBeforeAnEarlierPutHasArrived`. The check `then-order` now counts such puts among the earlier stages.
