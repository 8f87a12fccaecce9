# The status calls the only bridge safe to restart

**Found by** an independent test on real processes. The bug is open.

**Showed.** With the link between coordinators 1 and 2 cut, they talked through the third. The status called that one safe to
restart, and stopping it left every building without a leader.

**Suspected cause,** by reading. `Redundancy` counts a leader's ready voters, and does not know that one is reached only through
another.

**Test.** `checks/bugs/run status-calls-the-only-bridge-safe` is expected to show it.
