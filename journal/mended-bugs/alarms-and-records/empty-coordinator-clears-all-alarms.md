# A coordinator on an empty disk cleared every alarm

**Found by.** A tester of the clients and connectors, on real processes.

**Showed.** After a power cut of all, the first to return had a new disk. The webhook was told that `cluster-down` and a gas leak had cleared, MQTT was `online` with no alarm, and `rouse alarms` and `rouse status` exited with 0.

**Cause.** A status with no buildings was believed.

**Fix.** `AlarmWatch` takes it for no answer unless the catalog's leader is known and no site has been seen before. So it does an earlier version of the site with no such leader. `rouse status` says that it cannot tell, and exits with 1.

**Cost.** `rouse status` also exits with 1 in a new cluster, until its catalog has a leader.

**Tests.** `AlarmWatchTest.aCoordinatorThatHasLostTheSiteIsNoAnswer`, `AnswersOnABadDayTest.aCoordinatorThatKnowsNothingDoesNotSayThatAllIsWell`.
