# On a busy machine a coordinator can take over 5 s to rejoin

**Open.** It misses P107.

**Showed.** `rejoins-in-time` failed three times. One coordinator had been dead for two minutes, and had not rejoined 5.5 s after it began to serve. Another had been emptied in the
drill `damaged-disk`, with the whole cluster on two cores, and had not rejoined after 6.2 s. Both needed snapshots.
A third had not rejoined after 6.2 s, in a run from 0.2.0 on two cores. Its log shows no snapshot then, so snapshots are not the whole cause.

**Cause.** Not established. The second took up its three snapshots 2.5 to 6.2 s after it began to serve, and logged that it was short of processor time. The same drill passed in another run on two cores.

**Fix.** There was no time to try one.

**Test.** None. The virtual clock does not count processor time, and real processes do not miss the bound each time.
