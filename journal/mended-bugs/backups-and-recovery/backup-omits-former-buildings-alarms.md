# A backup left out a former building's alarms and keys

**Found by.** A tester of the operators' procedures, on real processes.

**Showed.** A building was renamed with an alarm open. After a restore the alarm was gone unacknowledged, and a committed key was unknown (P15, P52, P69).

**Cause.** Only the site's buildings were saved.

**Fix.** A former building that has an open alarm or an answer is saved too. A restore gives it a shard, loads that with the others, and resumes it at once, since it has no device to compare.

**Cost.** A backup needs a leader of each former building too. One field in the file.

A cluster that has a site of its own may never have had that building. The restore then makes its shard with a site that lasts a moment, while all is paused. That costs one more version of the site.

**Tests.** `FormerBuildingTest`.
