# A pause after old disks repeated a stage

**Found by.** Reading [the fix for forced recoveries](bug-forced-recovery-runs-a-stage-twice.md), and then a directed test.

**Showed.** All coordinators came back with disks from while a `momentary` command waited after `then`. After the pause and resume that the manual asks for, the door was released a second time.

**Cause.** A pause took its log for whole.

**Fix.** A pause gives up what may have run, as a forced recovery does, in the two states in which the manual asks for one: a device knows more than the log, or no gateway has been heard since all members were down.

**Cost.** After a plain outage, a pause that comes before any gateway is back drops those commands too, with the alarm `dropped`. Nothing yet tells the two apart at that moment.
Only the first leader after an outage knows of it, so a change of leader before the pause still lets a stage run twice.

**Test.** `RestoredPartsTest#aMomentaryCommandThatWaitedOnOldDisksIsNotGivenASecondTime`.
