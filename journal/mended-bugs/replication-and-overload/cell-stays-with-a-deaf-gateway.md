# A cell stayed with a gateway that could not hear its devices

**How it showed.** On real processes: a cell with new firmware, a backup that was still on 0.4.1, and 400 ms each way between the
cell's own gateway and the leader. The backup took the cell as the quicker one, and kept it. Every device fell `silent`, and firings
waited up to 23 s, until the delay ended. Before that, nothing said that the backup was no spare.

The guide upgrades gateways before firmware, so this takes a backup that was overlooked or put back. But 0.4.1 returned a cell to its
own gateway after 3 s, and [the choice by delay](../../decisions/replication/gateway-choice.md) did not.

**Cause.** The choice compared delays, radios and shards, but not which devices a gateway can hear.

**Fix.** A gateway of 0.4.1 reaches less than a newer one if the log has firmware of protocol 5 for any of the cell's devices. So it
serves only while the other is silent or has no radio, and as a backup it raises `no-backup`. In the same run the cell came back within 2 s.

**What is left.** In a cell that several buildings share, only the keeper's devices count.

**Test.** `OlderGatewayTest`.
