# A restore turned parts to `applied`

**Showed.** A fan lost power with a part pending, a stage waited behind it, and an earlier backup was restored. Neither ever acted, and both showed `applied`.
In a new cluster, a key whose parts had been `dropped` and `superseded` at the backup showed `applied` too.

**Cause.** The fan's snapshot was taken to carry its pending parts, though its bag was now the backup's. Waiting stages were forgotten without a trace. A backup had a key's decision and nothing of its parts.

**Fix.** After a restore a pending part is `dropped` at the join, unless its device applies it first, and a waiting one is `superseded`. A backup lists both with each key.

**Cost.** A pending part that the backup did contain also shows `dropped`, with its alarm, though the snapshot carries it out.

**Tests.** `RestoredPartsTest`.
