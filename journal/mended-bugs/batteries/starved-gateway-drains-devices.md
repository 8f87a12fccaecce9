# Devices spend past the battery table under a starved gateway

**Found by.** The author of the test for [starved-gateway-locks-a-rule-out](starved-gateway-locks-a-rule-out.md).

**Showed.** In five of that test's 22 rhythms, `battery-bound` failed for a device of 1 µA that is six hops out. The worst spent 94,439 µC in 105 s, where it may spend 45,600.
In four of the five the gateway stood still for 1.5 s or more at a time.

**Not traced, and no fix tried,** for lack of time. The shard had booked under a quarter of a day of waste where the meter showed over one day, so its estimate misses something. A device that listens for a gateway that has stopped may be that.

## How it was mended

[The breaker](../../decisions/devices/breaker.md) stops the rounds while the gateway stands still, and a locked device's listening for unanswered reports is [no longer booked on transactions](tiny-allowance-is-overrun.md).
`StarvedGatewayTest` holds in its five slow rhythms. The two changes were not measured apart.
