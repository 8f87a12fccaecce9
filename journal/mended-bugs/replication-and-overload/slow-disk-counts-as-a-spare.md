# A slow disk counted as a spare

**Showed.** With one disk of three at 500 ms a sync, the status called a restart of another coordinator safe. 17% of the firings then went unserved.

**Cause.** The status knew only of a disk that finishes nothing for 5 s.

**Fix.** Each node times its log's syncs (`SyncTimes`), and says in its heartbeats whether they have taken 100 ms or more for 5 s. Such a voter
is no spare, and `disk-slow` is raised. Spares are counted for each site too, since one site's trouble made the only figure zero.

Counting the node as down was passed over: a cluster whose disks are all slow could never be upgraded. So a restart is unsafe if it takes
away a quick disk that a majority needs, and a slow node may be restarted whenever the others are enough. The median sync was passed over too, as
a disk that stalls 3 s in every 6 has a good one.

**Limit.** A node at rest times only the sync of a folder that has not changed, which a sick disk may still do quickly.

**Tests.** `SlowDiskTest` and `PlacesTest.failuresToSpareAreCountedForEachSite`.
