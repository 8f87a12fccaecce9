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

## At the peak (open)

At half the peak's size, rejoins took up to 26 s on 8 full cores, and up to 36 s on 5. Two restarted coordinators were profiled for their first 20 s on the 5. Each got 13 s of processor time.
The compilers took 41% of it, and the replay 13%, of which a quarter was parsing rules. So those two lacked the processor time that the promise asks for. Nothing was changed.

After a power cut all coordinators are that cold at once. On 8 cores next to nothing committed for 25 s.
