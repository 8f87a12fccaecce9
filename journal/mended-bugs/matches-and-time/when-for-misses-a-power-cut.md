# A timer counted another building's power cut

**Showed.** `when for` fired early if the device that had been without power was in another building.

**Cause.** The gap was told only with the bag's next change, which might never come.

**Fix.** From cluster version 3 a gap is a change of the feed in its own right.

**Cost.** One change in the feed for each boot of a followed device.

**Tests.** `BlindTimeTest.aPowerCutOfAnEventsDeviceStartsItAgainInAnyBuilding`, `FeedCursorTest`.
