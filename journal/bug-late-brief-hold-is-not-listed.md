# A brief hold that was delivered late left the lists while it drove its output

**Found by.** A tester of the core, on real processes.

**Showed.** A hold of 30 s reached its fan 25 s after the commit. For its last 24 s `rouse holds` said "Nothing is held", and `rd` showed the base value.

**Cause.** The device counts from when it gets the hold. The shard counted a brief one from the commit.

**Fix.** If the acknowledgement comes over half a second after the commit, the shard counts from then, as it does for long holds.

**Cost.** An acknowledgement says nothing of when the device acted. So if it is the acknowledgement that was held up, the hold is listed for that much too long.

**Test.** `LateHoldTest`.
