# Until an upgrade was finished, a wrong clock still ended a long hold early

**Found by.** The independent check.

**Showed.** `checks/independent/run --seed 12 --cells 4 --firings 6 --clients 12 --seconds 40 --upgrade-from 0.2.0/rouse --mixed --clocks` failed `long-hold-lasts` once (P48).
One coordinator was still on 0.2.0. After a power cut of all three, one on 0.3.0 whose date was 40 days ahead took a building over, and within two seconds ended a hold of 61 s, 11 s early.

**Cause.** At version 2 a new leader logged the gap between its date and the last entry's as an outage, and every replica ages holds by it. It was what was left of [hold-ends-early](../holds-and-stages/hold-ends-early.md).

**Rejected.** Logging no outage. The same figure ages the events of a device that has restarted, which would then be acted on however old they were.

**Fix.** While a long hold is being timed, the leader logs an outage of -1, which 0.2.0 passes over. Replicas of this release note it for each device, in a flag that changes
no fact's effect. Their leader expires the events that nobody has timed with facts of its own, as version 3 does.

**Cost.** If the lead then goes to a node on 0.2.0 before such a device is heard, its events are not aged by that outage. What a leader on 0.2.0 does is in
[old-bugs-last-through-an-upgrade](old-bugs-last-through-an-upgrade.md).

**Tests.** `ReplayedHoldTest.norDoesOneInTheMiddleOfAnUpgrade`, `MidUpgradeTest`. Both went when upgrades came to [roll only from 0.3.0](../../decisions/replication/rolling-only-from-0.3.0.md).
