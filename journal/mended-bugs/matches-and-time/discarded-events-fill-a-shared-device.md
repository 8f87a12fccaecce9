# Discarded events filled a device that buildings share

A trial of 0.5.0 on real processes found it. A door's rule counted in another building. After 64 discarded badges that never expire, the reader lost every new one.

A shard could not tell whether another building takes the events of a shared device, so it left them all to expire.

The plan now lists the `get` lines of other buildings' rules, and an event that fits none is removed. `rouse check` refuses two buildings that discard the same lasting event, since each would leave it to the other. A plan from before cluster version 7 does not say, so such a site needs one edit after the upgrade.

`DiscardedEventsTest#itLeavesADeviceWhoseRuleRunsInAnotherBuilding` shows it. The design is in [the dates and order of events](../../decisions/rules/dates-and-order-of-events.md).
