# A resume ends a hold of a minute or less

**Found by** an independent test of the fix for [events at a resume](../matches-and-time/rejoin-drops-events.md).

**Showed.** A fan was held off for 60 s at `safety`. After a pause and a resume it ran again, within 3 s of the hold. `compare` had no finding, and no alarm was raised.

**Cause.** A device forgets its holds when it joins, and neither its snapshot nor the comparison has the brief ones.

**Fix.** A brief hold with time left is the finding `held`, so `resume` stops unless it is given `--yes`. Giving the device the rest of the hold was passed over: the log's clock stands still while all coordinators are down, so a door could be released again hours later.

**Cost.** A `resume` without `--yes` can be refused for up to a minute. With `--yes` the hold still ends, with no alarm.

**Tests.** `RestoredDevicesTest.aBriefHoldThatAResumeWouldEndIsAFindingWhileItLasts`, and the case of this name.
