# A busy campus got no backup

**Showed.** In two runs at the peak load no backup succeeded. In simulation, a steady flow of `safety` transactions across buildings spoils it with no overload at all.

**Cause.** Every building had to be without other buildings' branches at once. A `safety` branch passed the gate, and any branch that lasted 3 s opened it.

**Fix.** Nothing is drained. Each shard takes its moment when it is told to, or sooner if a batch comes from a shard that has taken its own. Each home then lists the branches that it had committed, and the other shards save those as applied. The gates remain for leaders of 0.2.0.

**Cost.** Batches between shards carry the backup's tickets for two round trips. A leader copies its devices' state once for each backup. A failover between the first step and the last page still makes the command start again.

**Tests.** `MendingTest.everyBackupSucceedsAndIsWholeWhileTuplesMoveBetweenBuildings`, with two planted bugs. It has not been run at the peak load since.

`BackupCutTest` takes backups while coordinators are paused or isolated and messages are lost. Each must fail, or be whole and agree with its keys' answers. A harsher run of it (12 seeds, 8% loss) gave 394 whole backups of 480, and none that was torn.
