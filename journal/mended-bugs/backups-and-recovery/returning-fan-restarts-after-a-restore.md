# After a restore, a fan that was put back went to its `initial`

**Found by.** A tester of the operator's tools, on real processes.

**Showed.** A fan was stopped and its rows were removed. After a restore into empty coordinators they were put back, and the fan started, with no transaction.

**Cause.** A shard remembers the last command of each output that the site has lost, but no backup held that.

**Fix.** A backup holds those commands, of former buildings too. What a running shard has seen for itself stays.

**No fix.** The same happens to a row that was removed before cluster version 3, since release 0.2.0 deleted the command with the bag. That is one of the [old bugs](../upgrades/old-bugs-last-through-an-upgrade.md).

**Cost.** A new field in backups.

**Test.** `RestoredDevicesTest.anOutputThatIsPutBackKeepsItsLastCommand`.
