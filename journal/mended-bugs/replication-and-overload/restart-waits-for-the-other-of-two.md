# With two coordinators and one replica, a restarted building waits for the other coordinator

**A limit.** It breaks P86: while the catalog has no leader, restarts go on.

**Found by.** The author of the fix for lone-founder-wiped.

**Showed.** The catalog's test ran on two coordinators with `--replicas 1`. It killed the catalog's member and restarted the other, whose building then never got a leader.
It had passed before the fixes around [lone-founder-wiped](lone-founder-wiped.md), and failed four of four times after them. That test now has three coordinators, and the case of two is kept here.

**Cause.** A group of one leads only on word from most coordinators, since its disk may be from before the group grew. One of two is not most.

**Why it has no fix.** Take two runs in which the second coordinator starts on the same bytes and hears nobody.

1. They are its latest, and the first coordinator is dead. P86 wants it to serve.
2. They are an old copy. Since then the building has gained members or moved, as a change of members allows, and has confirmed commits elsewhere. Those nodes are down or cut off. P80 forbids it to serve.

Its disk and all its messages are the same in both, so it does the same in both. Gateways cannot decide it: they may lose everything, and a building need not have one. Nor can a note of a clean stop, since a copy has that too.
So one promise must give, and waiting loses nothing. The node says whom it waits for. The building serves again when the other coordinator is back, is taken out of the cluster file, or after `--force-recovery`.

**Test.** `CatalogOutageTest.aBuildingThatRestartsAmongTwoWaitsForTheOtherCoordinatorAndSaysSo`.
