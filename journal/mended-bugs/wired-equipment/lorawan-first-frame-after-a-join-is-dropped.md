# The first LoRaWAN frame after a join was ignored

**Found by** a trial of 0.5.0 on real processes.

**Showed.** It told of a leak. No alarm came, and a `rd` of "dry" committed.

**Cause.** The server leaves a counter of zero out of its JSON. A message without its stamp was no report, and did not even end the reading that it contradicted.

**Fix.** A missing `fCnt` or `f_cnt` is zero, if the object that would hold it is there. Any other message without its stamp ends the readings that it contradicts.

**Cost.** None.

**Test.** `MqttPortTest.aFrameCounterThatIsLeftOutIsZero` and `aMessageWithoutItsStampEndsTheReadingsThatItContradicts`. The second takes the place of one row of `aBadPayloadChangesNoReading`, which demanded the bug.
