# A restore checks the wrong clock

**Found by** an independent test on real processes.

**Showed.** With a leader's clock 30 days ahead, a restore that was sent to another coordinator exited with 0, and began an epoch
30 days ahead. Sent to the leader, it is refused.

**Cause.** `BackupFiles.checkAgreement` runs on the receiving node alone, but `RecoveryOrder.entry` takes
the greater of the order's epoch and the leader's time.

**Fix.** Heartbeats carry the date, and the restore checks every coordinator's before it changes anything. Taking the epoch from
the order alone was passed over, since an empty cluster's first epochs come from its leaders too.

**Cost.** A few bytes in each heartbeat. A hub passes a date on rounded to ten minutes, so that it is seldom news. A coordinator of 0.4.0 tells no date.

**Tests.** `BackupFilesTest.anotherCoordinatorsWrongClockStopsARestore`, and the case of this name.

**A second case.** With over nine coordinators, those that share no group hear of each other through the hub, even in one data centre. A clock that is 100 s ahead then passed. The hub now tells a clock that is over 15 s from its own to within 15 s, which is news four times a minute while it lasts. `ClockComparisonTest` shows it.
