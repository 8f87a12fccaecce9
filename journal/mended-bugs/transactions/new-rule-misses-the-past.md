# A new rule missed matches from before its time

**Showed.** A rule that was added in a third building got `missed` records and an alarm for smoke of ten minutes before.

**Cause.** The feed still held the change with which an earlier follower's copy had begun, and the new one began there too.

**Fix.** That change names its version of the site. A follower of a later version passes it over, and takes the bag as it is now.

**Cost.** Before cluster version 3, a new follower does not see a match that is over by its first answer.

**Tests.** `FeedGapTest.aNewFollowerIsNotShownMatchesFromBeforeItsTime`.
