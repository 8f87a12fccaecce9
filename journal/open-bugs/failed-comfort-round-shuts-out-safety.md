# A failed `comfort` round shuts out `safety`

**Found** in a review of the design.

**Shows.** A `comfort` command to 200 far dampers, whose estimate is over its deadline, times out on one mute damper. The same command at `safety` then aborts untried. It has not been shown on real processes.

**Cause,** by reading. `WideRounds.whyNot` ignores the priority of the round that failed. Only a failure at `safety` should refuse `safety`.

**Test.** `CrowdedCellTest#aComfortRoundThatRanOutOfTimeDoesNotRefuseSafety`, expected to fail.
