# `resume` passed over a former building that was paused

**Found by.** A tester of the operators' procedures, on real processes.

**Showed.** After a forced recovery `rouse resume` said that nothing was paused. A building that was then put back in the site served nothing (P72, P82).

**Cause.** Forcing pauses every shard, and `compare` and `resume` asked only those of the site.

**Fix.** They ask former buildings too. One that has no leader is passed over, so that it keeps no other from resuming.

**Cost.** They wait for that one's answer until it times out.

**Test.** `FormerBuildingTest.aFormerBuildingIsAmongThePausedAfterAForcedRecovery`.
