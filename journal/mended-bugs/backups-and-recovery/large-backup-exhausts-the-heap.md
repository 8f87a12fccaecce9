# A backup could exhaust the heap of the coordinator that restored it

**Found by.** The review of the limits on input.

**Showed.** `rouse restore` of a file of 19 KB, whose one page had ten million empty bags, ended a coordinator of 0.2.0 with a heap of 256 MiB: `OutOfMemoryError`. The reader had not changed since.
The same file is now refused.

**Cause.** A piece of a backup was parsed whole if it was under 512 MiB, whatever the heap, and two bytes of it can become an object. The ids of all tuples were gathered, and the site was loaded, without a bound either.

**Fix.** `BackupReader` weighs each piece before it parses it, and refuses one that would take over a quarter of the heap, or two thirds for the last. `BackupCheck` bounds what it gathers likewise, and refuses a building whose tuples alone would
fill the heap, or a site that `apply` would refuse on twice the heap. All of that comes before anything is changed.

**Cost.** Each piece is read twice. A backup may need coordinators with as much heap as those that took it.

That left buildings which each fit, but not together. `ReplicaSpread` now adds them up for each coordinator. Those that have no shard yet count as evenly spread.

**Not covered.** Every coordinator is taken to have the heap of the one that receives the file.

**Tests.** `LargeBackupTest`.
