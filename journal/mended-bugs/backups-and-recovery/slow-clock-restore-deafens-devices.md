# A restore on a slow clock repeated epochs

**Showed.** With the clock an hour slow, a restore gave out cell epochs again and devices went unheard. With an epoch after the backup, a wiped device was given an incarnation twice, and repeated its nonces.

**Cause.** The new epoch was the leader's clock, which was compared with nothing.

**Fix.** The new epoch passes every number that the backup has used, and the clock of the node that answers. A restore is refused, before it changes anything, if that node's clock differs by over a minute from the client's `Date`. A first version also refused a clock that was behind the backup's date; see [bug-backup-from-the-future.md](backup-from-the-future.md).

If every one of those clocks is slow alike, nothing that is left knows of an epoch after the backup: the log is lost, and the device is wiped. So a right clock on one of the machines remains a condition. Both of the bug's scripts pass by this refusal. They set only the coordinator's clock, and set it ahead of the client's, which is refused as well: an epoch from the future would be repeated by a later restore.

**Cost.** A restore needs the operator's machine and the coordinator to agree on the time.

**Tests.** `BackupContentsTest`, `BackupFilesTest`.
