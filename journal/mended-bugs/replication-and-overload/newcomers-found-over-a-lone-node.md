# Four new coordinators founded a cluster while the lone one that they were to join was stopped

**Found by.** A tester of the operators' procedures.

**Showed.** A lone node was being grown to five, and was started last. The others had founded an empty cluster, and the only disk with data was shut out (P81, P79).

**Cause.** A founding took word from four of five, which the newcomers gave one another. They cannot tell that from a first start at which coordinator-1 is late.

**Considered.** Marking the credentials that a later `init` issues as only for joining. That misses a lone node whose folder had five coordinators from the start, which is the default.

**Fix.** A founding also takes word from coordinator-1, if the cluster file lists it (`GroupOutlook`). Only a lone node can be outvoted so: the members of any larger cluster are too many of the catalog's first members.

**Cost.** A first start, or one for a restore, waits for coordinator-1 and says so, until that is up or out of the cluster file.
So `fourOfFiveFoundAClusterAndTheLateOneJoins` lost its case in which coordinator-1 is late. Two tests take its place: the founding follows once it comes, and goes ahead once it is not listed.

**Tests.** `FirstStartTest`.
