# A second call raises no alarm while the first stands

**Found by** an independent test of 0.4.1, on real processes: second-call-raises-no-alarm.

**Showed.** With `rd calls (?bed)` and `alarm "call from bed", ?bed`, bed 2 raised nothing while bed 1's tuple was there.

**Cause.** A match bound only its oldest tuple, so a later one changed no value that `do` uses.

**Fix.** From cluster version 6 the rule [fires once for each name](../../decisions/alarms-and-records/alarm-names.md). A call that waited under the last release is raised when the upgrade ends.

**Tests.** `AlarmNamesTest`, with twenty seeds of calls and failovers against a model, and `BackupContentsTest.aRestoredRuleFiresOnlyForTheCallsThatItHadNotTold`.
