# A brief hold that is delivered late leaves the lists while it drives its output (open)

**Found by.** A tester of the core, on real processes.

**Showed.** A hold of 30 s reached its fan 25 s after the commit. For its last 24 s `rouse holds` said "Nothing is held", and `rd` showed the base value.

**Cause.** The device counts from when it gets the hold. The shard counts a brief one from the commit.

**Tried, and undone.** The shard counted from a late acknowledgement. That brought [ended-brief-hold-is-listed-again](bug-ended-brief-hold-is-listed-again.md), which is worse.

**What is left to try.** An acknowledgement (`over`) says nothing of when the device acted. A device could report a brief hold's end as it does a long one's, at the cost of a frame and new firmware.

**Test.** `LateHoldTest.itIsListedForAsLongAsItDrivesTheOutput` is the expected failure.
