# A jammed cell six hops deep misses firings with no fault (open)

**Found by.** The check of the fix for [collisions-collapse-a-cell](bug-collisions-collapse-a-cell.md).

**Showed.** `JammedCellTest` passed by the luck of its seed, 1050502, until radio protocol 3 and the fixes beside it moved the random streams. Of seeds 0 to 59 of its recipe, 36 left from 1 to 35 of about 150 firings unserved.
Of seeds 0 to 23, 13 do so now (123 firings), and 11 did before 0.3.0's changes to the radio (88 firings). That is too few to tell the two apart.

**Cause.** In the one case that was traced, a sensor's report took 23 s: where hidden devices collide, a device repeats itself rarely and singly.
The other cases were not traced, and there was no time for a fix.

**Test.** `JammedCellTest`, as an expected failure over that seed and 30 others.
