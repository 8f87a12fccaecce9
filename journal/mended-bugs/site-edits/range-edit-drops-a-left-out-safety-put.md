# A lower `max` dropped a left-out `safety` put

**Found by** a trial of 0.5.0 on real processes.

**Showed.** Of two exhaust fans that were put at 100, the dead one stayed off after its `max` had become 90.

**Cause.** That of [narrower-range-drops-a-left-out-safety-put](narrower-range-drops-a-left-out-safety-put.md), which another trial found.

**Fix.** The same.

**Cost.** The same.

**Tests.** `OwedThroughEditsTest#aLeftOutCommandIsClampedUntilTheRangeIsRolledBack`.
