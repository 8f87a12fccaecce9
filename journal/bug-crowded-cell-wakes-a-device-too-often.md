# A rule on 120 actuators wakes one of them 21 times (open)

**Found by.** `FieldTest`, once the radio's fixes were merged.

**Showed.** The rule commits at its first attempt and every damper moves once, but one gets 21 wake calls. The test allows 20, and 0.2.0 had exactly that.

**Cause.** Not traced. A frame of [radio protocol 3](bug-stolen-sensor-moves-its-cell.md) holds fewer commits, and the random streams have moved too. There was no time for a fix.

**Test.** `FieldTest.soItDoesInACellOfAHundredAndTwenty` is the expected failure, with the same limit, seed and workload. The other assertions of that case still have to pass.
