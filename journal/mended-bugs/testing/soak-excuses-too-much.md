# The seeded simulation recorded faults as worse than they were

**How it showed.** By reading. The time bounds start afresh after an outage, so a fault that is recorded as an outage excuses a late lock or action.

**Cause.** `ExtraFaults` recorded 30% loss on the wire as the isolation of every gateway, and a cut between some coordinators as the isolation of one.

**Fix.** Loss is recorded as loss, and excuses nothing. A cut is recorded link by link, and `Majority` counts a member as away only if no third member joins it to the others.
Of seeds 1 to 5,200, none broke `lock-bound` or `action-bound` then. A gateway's cut still counts against all gateways, which excuses a bound only if every coordinator is cut or away.

The excuses for a spent ration, in `Recovery` and `RoughTrial`, belong to [long-lockout](../batteries/long-lockout.md).

**Test.** `BoundsTest.aCutLinkIsAnOutageOnlyIfNoMajorityCanGoRoundIt`.

**Cost.** None to the product.
