# On a busy machine a coordinator can take over 5 s to rejoin

**Mended for a busy disk.** A busy processor still sets a pace that no bound can promise.

**Found by.** The independent check.

**Showed.** `rejoins-in-time` failed three times. One coordinator had been dead for two minutes, and had not rejoined 5.5 s after it began to serve. Another had been emptied in the
drill `damaged-disk`, with the whole cluster on two cores, and had not rejoined after 6.2 s. Both needed snapshots.
A third had not rejoined after 6.2 s, in a run from 0.2.0 on two cores. Its log shows no snapshot then, so snapshots are not the whole cause.

**Cause.** The second took up its three snapshots 2.5 to 6.2 s after it began to serve, and logged that it was short of processor time. The same drill passed in another run on two cores.
A search for a wait in the protocol found none: on the virtual clock, where work is free, an empty node takes fourteen snapshots and rejoins within 1.5 s. What is left is work: loading, or fetching and saving, each building's
state and applying its log, on a cold JVM. That was not profiled.

**The fix.** Each snapshot takes a sync, and all went through one lane of the disk, behind the history's files. Those that a leader sends now have four lanes of their own.
A node's own snapshots stay in the one lane, since the history must be on disk before the entries that it came from are dropped.

**What stays.** A member may count only once it holds all that it may have promised before, so the time grows with the data and falls with the machine's speed. No fixed bound holds on every machine.

**Tests.** `RejoiningTest`. It has a busy disk in place of a busy processor, which the virtual clock cannot count.
