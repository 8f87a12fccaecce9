# A late timed match was silent while its rule waited for a device's health

**Found by.** The tester of the fix for [unjudged-device-silences-a-safety-rule](../transactions/unjudged-device-silences-a-safety-rule.md), on real processes.

**Showed.** After a backup of 0.2.0 was restored, smoke that lasted twice a rule's `when for` during a gateway's outage left no record and no alarm.

**Cause.** The wait timed the match by when the shard saw it.

**Fix.** It also goes by the times of the changes that begin and end the match.

**Cost.** None.

**Test.** `RestoredDevicesTest.aTimedSafetyMatchThatCameAndWentWithoutAGatewayCallsAPerson`.
