# A stage never outwaits a slow home

**Found by.** Seed 84 of `OvertakenByExemptTest`'s race, with the check `then-order`. Seeds 0 to 83 pass.

**Shows.** All that coordinators send to the home's shard is 2.03 s late for good. A stage with a device in each of two buildings is tried every 2.05 s to the end of the run.
Each attempt ends `unreachable`, and names the home's own lamp, whose jam ended in the first seconds. The first stage stands, and the second never follows.

**Cause.** Not traced. Every attempt gets the 2 s of `FollowUps.FIRST_PATIENCE`, which is less than the round trip, and never the longer patience.

**Tried.** `planNext` counts no failure for an attempt that only waited. Counting those too did not mend the seed. Its other way to the short patience, in which some devices are taken to be absent, is the next suspect.
