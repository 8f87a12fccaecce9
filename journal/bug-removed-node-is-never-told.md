# A removed coordinator is never told, and goes on listing itself

**Open.** The removal itself completes, and buildings serve throughout. But the manual's signal for stopping the node (P81) never comes from that node.

**Showed.** `checks/independent/run --seed 20271 --coordinators 5 --long --every-fault` removed coordinator-1 while it was alive. The others dropped it within seconds. The check asks
the first coordinator that serves for the status, and gave up after 120 s. An earlier run had removed another node, and so passed.

**Cause.** Once the directory lacks a node, the others neither send to it nor hear it (`GuardedTransport`), so it never gets that directory. It shows itself as leaving, and the others as down.
By its code, 0.2.0 did the same.

**Why it stays.** There was no time to try a fix. A member could answer a removed node's heartbeat with the directory. Until then the manual says to ask another coordinator.

**Test.** `RemovalTest`, an expected failure.
