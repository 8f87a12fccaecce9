# A restore on a slow clock repeated epochs

**Showed.** With the clock an hour slow, a restore gave out cell epochs again and devices went unheard. With an epoch after the backup, a wiped device was given an incarnation twice, and repeated its nonces.

**Cause.** The new epoch was the leader's clock, which was compared with nothing.

**Fix.** The new epoch passes the backup's, and the clock of the node that answers. A restore is refused, before it changes anything, if that node's or a leader's clock is behind the backup, or if the node's differs by over a minute from the client's `Date`.

If every one of those clocks is slow alike, and still past the backup, nothing that is left knows of the later epoch: the log is lost, and the device is wiped. So a right clock on one of the machines remains a condition. Both of the bug's scripts pass by this refusal. They set only the coordinator's clock, and set it ahead of the client's, which is refused as well: an epoch from the future would be repeated by a later restore.

**Cost.** A restore needs the operator's machine and the coordinator to agree on the time.

**Tests.** `BackupContentsTest`, `BackupFilesTest`.
