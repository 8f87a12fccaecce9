# Some bugs of 0.2.0 lasted until the upgrade was finished

**Found by.** The seeded simulation, held at cluster version 2, and the independent check.

**Showed.** While one coordinator ran 0.2.0, the log had to mean to every replica what it meant to 0.2.0. A leader on 0.2.0 ended holds by its date, called a wiped
device's part applied, and took another cluster's disk for its own. A leader of 0.3.0 worked round some of that from memory (`EarlySettlings`), which the next leader did not inherit.

**Mended** by [rolling only from 0.3.0](../../decisions/replication/rolling-only-from-0.3.0.md). No leader logs at version 2 any more, so the state in which the bugs showed cannot arise.
What is left is true of any upgrade: an old leader runs old code. Leadership therefore goes to the newer release.

**Tests.** `OutdatedNodeTest`, `OutdatedGatewayTest` and `UpgradeTest.upgradedNodesLeadWhatTheyCanUntilTheUpgradeIsOver`. `MidUpgradeTest`, which ran a leader at version 2, went with that mode.
