# Readings inside a band pushed a match out of a rule's memory

**Found by.** The tester of the fix for [two-lines-on-a-sensor-swallow-a-match](two-lines-on-a-sensor-swallow-a-match.md), which brought it.

**Showed.** A rule had two lines on a thermometer, which took 70 readings inside their band while a detector was cut off. One such rule committed twice for one match, and another missed a match with no record.

**Cause.** That fix kept a step for each reading of a bag that two lines share, and a line keeps only 64.

**Fix.** A reading makes a step only if some line on the bag can tell it from the last.

**Cost.** None that was measured.

**Test.** `LateReadingsTest.aMatchFiresOnceThoughASensorInsideItsBandReportsOftenWhileItPassesOn`.
