# A pause after old disks repeated a stage

**Found by.** Reading [the fix for forced recoveries](../backups-and-recovery/forced-recovery-runs-a-stage-twice.md), and then a directed test.

**Showed.** All coordinators came back with disks from while a `momentary` command waited after `then`. After the pause and resume that the manual asks for, the door was released a second time.

**Cause.** A pause took its log for whole.

**Fix.** A pause gives up what may have run, as a forced recovery does, in the two states in which the manual asks for one: a device knows more than the log, or no gateway has been heard since all members were down.

**Cost.** After a plain outage, a pause that comes before any gateway is back drops those commands too, with the alarm `dropped`. Nothing yet tells the two apart at that moment.

At first only the first leader after an outage knew of it, and an independent test got a second dose by restarting that one before the pause. A later leader now goes by the log, which has no sample since the outage.
The same test got a second dose, before any pause and with no alarm, from a gateway that ran on while the old disks came back. The manual asks for the pause first.

**Test.** `RestoredPartsTest#aMomentaryCommandThatWaitedOnOldDisksIsNotGivenASecondTime` and `aChangeOfLeaderBetweenOldDisksAndThePauseRepeatsNoMomentaryCommand`, and the case `old-disks-repeat-a-stage`.
