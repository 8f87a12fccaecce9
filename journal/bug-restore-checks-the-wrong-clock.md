# A restore checks the wrong clock

**Found by** an independent test on real processes. The bug is open.

**Showed.** With a leader's clock 30 days ahead, a restore that was sent to another coordinator exited with 0, and began an epoch
30 days ahead. Sent to the leader, it is refused.

**Suspected cause,** by reading. `BackupFiles.checkAgreement` runs on the receiving node alone, but `RecoveryOrder.entry` takes
the greater of the order's epoch and the leader's time.

**Test.** `checks/bugs/run restore-checks-the-wrong-clock` is expected to show it.
