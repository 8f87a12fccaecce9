# A stale vote was reported as younger than it was

Open. Soak seed 10114484 failed `fresh-votes` at cc4abc46.

A rule of b2 read a sensor of b1. A sample contradicted the reading at 6,295 ms. The attempt began at 7,184 ms and
committed at 8,856 ms, the instant at which all four coordinators were killed. The vote was reported as stale, but as
2,386 ms old, although the reading had been false for 2,561 ms.

The cause is not known. The first guess was that the age omits a message's wait between the buildings, but
`BranchHandle.voteAgeUs` counts from when the request left, which covers that wait. The wall clocks of both b2's leader
and its successor had jumped, so the next place to look is the wait that a new leader passes to `UnreportedVotes`.
That wait comes from `SteadyClock.sinceUs`, which after a restart has only the two machines' wall clocks to go by.
`OpenSeedsTest` replays the seed.
