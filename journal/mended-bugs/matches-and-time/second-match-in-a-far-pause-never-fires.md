# A second match on a paused building's sensor never fired in another building

**Found by.** The tester of the fix for [second-match-in-a-pause-never-fires](second-match-in-a-pause-never-fires.md), on real processes.

**Showed.** A floor dried and got wet again while its building was paused. A rule of that building fired again after `resume`, and the same rule in another did not (P25, P27).

**Cause.** What a paused shard hears is not put in its bags, so it was not fed to other buildings. At `resume` they got only the last reading.

**Fix.** `HeardBags` feeds a followed bag as it would be with those readings, from the first one until the device has joined again. The follower needs no change: its match ends and begins, and the paused shard
refuses the firing until `resume`. The bag is fed whole each time, since the copy's tuples then have other ids than the owner's.

**Passed over.** Playing the readings back at `resume` needs a list that grows with the pause.

**Cost.** One logged flag, so that older entries move no feed's cursor. One small whole bag in the feed for each reading of a followed sensor in a pause. A far rule whose match begins in the pause is tried, paced, through the rest of it.

**Not covered.** Events are not fed, since `resume` drops them. So a far `safety` rule still raises "may have missed a match" at each pause.

**Tests.** `PausedMatchTest.aSecondMatchOnThePausedBuildingsSensorFiresInAnotherBuildingAfterThePause`, and the two tests after it.
