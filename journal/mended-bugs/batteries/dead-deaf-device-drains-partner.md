# A dead device with no wake-up receiver stayed `ok`, and its rule drained the live one

**How it showed.** A rule commanded two such dampers, and one was dead. It had no alarm, and the other spent its whole ration.

**Found by.** A tester of the promises.

**Cause.** A gateway cannot tell that such a device has failed to answer, and the shard judged only those with a heartbeat. So the dead one was always about to be met, and the live one was kept awake for that.

**Fix.** `WindowSearches` counts how long each has been sought since it was heard. After four wake periods and 4 s, as for a heartbeat, it is silent, and is then sought alone.

**Cost.** A live device that is missed in four windows in a row shows `silent` until it is heard. Each new leader or gateway session counts afresh, and keeps the partner awake meanwhile.

**Test.** `VainMeetingsTest`.
