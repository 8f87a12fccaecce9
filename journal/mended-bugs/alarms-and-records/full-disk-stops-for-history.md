# A coordinator would stop rather than delete routine history

**Found by** reading [the fix for full disks](../matches-and-time/full-disk-deletes-records.md), which caused it.

**Showed.** In simulation, a lone coordinator with a nearly full disk freed nothing, and nor did three that filled together. A full disk stops a coordinator, and its `safety` rules with it.

**Cause.** History was given up only while other replicas had room, as trends are. But it is promised only within free disk.

**Fix.** The oldest history goes in any case. Trends still go only while others keep them.

**Cost.** The last copy of routine decisions can go early.

**Test.** `ProvenRecordsTest.disksThatFillTogetherGiveUpHistoryRatherThanStop`.
