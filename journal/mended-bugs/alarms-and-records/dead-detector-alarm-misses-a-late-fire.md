# The alarm for a dead detector missed a fire that came late

**Found by.** The tester of that alarm, on real processes. See [dead-detector-hides-the-next-fire](../matches-and-time/dead-detector-hides-the-next-fire.md).

**Showed.** The second detector's smoke came and went while its gateway was down, and no alarm was raised.

**Cause.** Its samples were logged while its health still said `unreachable`, and only devices that were heard counted.

**Fix.** Any device counts that was not among those which kept the match up.

**Cost.** None.

**Test.** `DeadDetectorTest.evenIfItsFireCameAndWentWithoutAGateway`.
