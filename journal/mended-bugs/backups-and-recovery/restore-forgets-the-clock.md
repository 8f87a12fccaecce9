# A restore into empty coordinators lost the rules' moments and rests

**Found by.** A tester of the operators' procedures, by reading; the other cases by the author of the fix.

**Showed.** In the simulation (P25, P32, P34, P39):

- An hour that came between the backup and the restore was neither fired nor `missed`.
- A rule that had fired for its hour at the backup did not fire when restored in that hour of the next day.
- A site ahead of UTC got a false `missed` for the hours in between.
- A rule with `at most every 1h` committed twice within minutes.

**Cause.** A backup had neither the bag `clock` nor the rests. The empty site that a restore begins with set the clock, in UTC.

**Fix.** A backup has both. A shard that had no rules when the restore began drops its clock and takes the backup's, and so goes through the minutes since then as after any outage.
A rest goes on, less the time for which the backup has lain.

**No bug.** In a running cluster a rest outlasts a restore that undoes its firing's tuples. The plant has acted, and that is what `at most every` bounds. Such a cluster keeps its clock too.

**Cost.** A moment that the lost cluster fired after the backup is recorded as `missed`, since nothing is left of that. Three logged fields. Older backups have neither clock nor rests, but get no false `missed`.

**Tests.** `RestoredRulesTest`.
