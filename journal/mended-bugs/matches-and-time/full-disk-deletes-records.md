# A full disk deleted records before their time

**Found by.** A reading of the manual against the promises.

**Showed.** A lone coordinator with a nearly full disk lost its oldest history and trends. So did three whose disks filled together, as equal disks do. A backup has neither.

**Cause.** Each gave them up so that the log and the audit could still be written, whoever else had them. Trends that could not be written were dropped too.

**Fix.** A node gives up a building's records only after 10 s, and while half of its members are others that had no `disk-low` and were not copying when [last heard](filling-disk-stops-the-last-majority.md). A failed write of trends stops the node before a snapshot replaces their log.

**Cost.** Availability. Coordinators whose disks fill together stop when those are full, if nobody has answered `disk-low` and `disk-full`.

**Later.** [History goes in any case](../alarms-and-records/full-disk-stops-for-history.md).

**Not covered.** The others' heartbeats do not prove that they hold each file. If all of them have lost one, the last copy can go.

**Tests.** `ProvenRecordsTest.aLoneMemberKeepsItsTrendsThroughAFullDisk` and `disksThatFillTogetherKeepTheirTrendsAndTheirNewestHistory`.
