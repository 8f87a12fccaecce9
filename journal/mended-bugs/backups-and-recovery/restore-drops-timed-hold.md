# A restore ended a lock-out

**Showed.** A 7-day `safety` hold was gone after a restore. `compare` found nothing, and `resume` started the fan. A hold that was made after the backup went the same way.

**Cause.** A backup left timed holds out, and a comparison asked only for base values.

**Fix.** A backup has each hold of over a minute, with the time that it had left. A comparison asks each output for a digest of its holds, and finds `held` if that is not the store's, so `resume` stops. The question is an `rd` of an event on an actuator, which gateways of 0.2.0 pass on and its firmware refuses. For that firmware the shard also remembers which holds a restore took from it.

**Cost.** A timed hold lasts longer by the age of the backup. A comparison asks two questions of each actuator, where it asked one. Firmware of 0.2.0 in a cluster that was lost cannot tell of a hold made after the backup.

**Tests.** `BackupContentsTest`.
