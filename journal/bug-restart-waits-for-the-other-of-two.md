# With two coordinators and one replica, a restarted building waits for the other coordinator

**Open.** It breaks P86: while the catalog has no leader, restarts go on.

**Showed.** The catalog's test ran on two coordinators with `--replicas 1`. It killed the catalog's member and restarted the other, whose building then never got a leader.
It had passed before the fixes around [lone-founder-wiped](bug-lone-founder-wiped.md), and failed four of four times after them. That test now has three coordinators, and the case of two is kept here.

**Cause.** A group of one leads only on word from most coordinators, since its disk may be from before the group grew. One of two is not most.

**Why it stays.** The node cannot tell a restart on its own disk from a start on an old copy, after which the other coordinator became a member and took commits.
Leading at once would bring back two pasts for one building, which is worse than waiting. No other fix was tried. The building serves again when the other coordinator is back, or after `--force-recovery`.

**Test.** `CatalogOutageTest.aBuildingRestartsAmongTwo`, an expected failure.
