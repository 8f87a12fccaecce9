# An outage made an old reading look new

**Found by.** An independent test of 0.4.0, on real processes.

**Showed.** A fridge reported and died, and its coordinator was down for 42 s. The reading was then dated 42 s later.

**Cause.** A date was counted back from now by the steady clock, which leaves out an outage. Holds, pending parts and conditions were dated the same way.

**Fix.** The shard keeps when its last 64 outages were, and their lengths by the date. Those times are dated by them.

**Cost.** Two new logged fields.

**Test.** `DatesAfterAnOutageTest`.
