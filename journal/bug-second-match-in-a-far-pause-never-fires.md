# A second match on a paused building's sensor never fires in another building (open)

**Found by.** The tester of the fix for [second-match-in-a-pause-never-fires](bug-second-match-in-a-pause-never-fires.md), on real processes.

**Shows.** A floor dries and gets wet again while its building is paused. A rule of that building fires again after `resume`, and the same rule in another does not (P25, P27). A `safety` rule raises `missed`, as at any pause of a building that it reads.

**Cause.** What a paused shard hears is not put in its bags, so it is not fed to other buildings. At `resume` they get only the last reading.

**Not tried,** for lack of time: feeding those readings as they are heard, for the follower to treat as `PausedMatch` does its own.

**Test.** `PausedMatchTest.soDoesOneOnThePausedBuildingsSensorInAnotherBuilding` is the expected failure.
