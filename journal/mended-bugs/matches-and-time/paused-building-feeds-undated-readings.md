# A paused building fed its readings without their dates

**Found by** `soak --rooms` seed 83106172, under `no-false-miss`. A rule was recorded as `missed`, though its lines had never held together.

**Cause.** A paused building passes the readings that it hears to the buildings that follow them. They had no date, so late ones counted from their arrival, beside whatever held then.

**Fix.** The fact that notes such a reading has its time, and dates the feed.

**Cost.** One field in the log, at cluster version 5.

**Test.** `PausedTimersTest.lateReadingsOfAPausedBuildingMakeNoMatchWithWhatAnotherHoldsAtTheirArrival`.
