# A joining device's part showed applied before it had acted

**Showed.** A wiped valve lost power between its join and its snapshot. On Modbus (`snapshot-counts-as-applied`) the next stage opened a damper with the fan off.

**Cause.** A join settled every pending part when it was logged. The check `pending-until-applied` passed over wiped devices.

**Fix.** The part stays pending, marked as in the snapshot. A radio device has applied it when its first sample comes, and wired equipment when its host says so. The check has no such exception now.

**Cost.** The part stays pending for one more exchange.

**Tests.** `AppliedTest`, `WiredEditTest`, `BoundsTest`. The test in `VotesTest` that demanded the old behaviour now demands the new.
