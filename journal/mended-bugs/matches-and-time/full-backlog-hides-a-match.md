# A match among readings that found no room left no trace

**Found by.** A tester of the rules on real processes.

**How it showed.** A gateway was down for 90 s. After 70 samples a probe was over a `safety` rule's limit for 10 s. There was no record and no alarm.

**Cause.** That of [when-for-counts-unrecorded-time](when-for-counts-unrecorded-time.md): the device dropped the readings, and told nobody.

**Fix.** The overflow that marks such a gap raises the alarm `overflow` for the device, which stays until it is acknowledged, and says that a rule may have missed a match. No attempt is recorded, since nobody knows what the readings were.

**Cost.** After an outage, an alarm for each sensor that took more than 64 readings in it. It needs the new firmware and cluster version 3.

**Test.** `BlindTimeTest.readingsThatFoundNoRoomInAnOutageStartItAgainAndRaiseAnAlarm`.
