# The status calls the only bridge safe to restart

**Found by** an independent test on real processes.

**Showed.** With the link between coordinators 1 and 2 cut, they talked through the third. The status called that one safe to
restart, and stopping it left every building without a leader.

**Cause.** `Redundancy` counted a leader's ready voters, and did not know that one was reached only through another.

**Fix.** A heartbeat lists the coordinators that its sender reaches through a relay. A node is not safe to restart if some group would be left with no voter that reaches a majority, directly or through one other node.
The cluster then has no failure to spare. Asking only leaders would miss the case in which the bridge itself leads.

**Cost.** A few bytes of a heartbeat while a link is cut. A cut between two nodes of 0.4.0 is not seen.

**Tests.** `RedundancyTest`, `checks/bugs/run status-calls-the-only-bridge-safe`.
