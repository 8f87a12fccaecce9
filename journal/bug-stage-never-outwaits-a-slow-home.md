# A stage never outwaits a slow home

**Found by.** Seed 84 of `OvertakenByExemptTest`'s race, with the check `then-order`. Seeds 0 to 83 pass.

**Shows.** All that coordinators send to the home's shard is 2.03 s late for good. A stage with a device in each of two buildings is tried every 2.05 s to the end of the run.
Each attempt ends `unreachable`, and names the home's own lamp, whose jam ended in the first seconds. The first stage stands, and the second never follows.

**Likely cause, from reading.** `FollowUps.planNext` gives a silence 2 s until it has counted two failures, and does not count an attempt that only waited. So the longer patience never comes.

**Open.** Counting those attempts would also lengthen stages' waits in outages, which has not been measured.
