# Any upgraded cluster takes a disk from before the upgrade for its own (open)

**Showed.** Two clusters were founded under 0.2.0 with the same credentials, as by a restore. The second was upgraded, and a node that came with the
first one's disk did not stand apart. A cluster that 0.3.0 founded or restored refuses such a disk.

**Cause.** 0.1.0 and 0.2.0 wrote no identity, and two foundings can agree in every term and index.

**Rejected.** Taking every such disk for foreign: a power cut during the upgrade would then shut out the cluster's own members.

**Test.** `LineageTest`, as an expected failure.
