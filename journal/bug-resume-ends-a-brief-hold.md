# A resume ends a hold of a minute or less

**Found by** an independent test of the fix for [events at a resume](bug-rejoin-drops-events.md). The bug is open.

**Showed.** A fan was held off for 60 s at `safety`. After a pause and a resume it ran again, within 3 s of the hold. `compare` had no finding, and no alarm was raised.

**Cause.** A device forgets its holds when it joins, and neither its snapshot nor the comparison has the brief ones.

**Fix.** None yet.

**Test.** The case of this name is expected to fail.
