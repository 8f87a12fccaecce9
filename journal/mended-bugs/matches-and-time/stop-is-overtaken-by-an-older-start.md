# An older start undid a later stop

One rule took a switch's `start` events, and another its `stop` events. After an outage, start, start, start, stop committed as start, stop, start, start, and the pump ran on. Each rule had its own queue and its own pause.

The aim: one device's events whose rules command the same output, at the same priority, take effect in the order in which they occurred. The hard case is a start that cannot act when the stop comes. All options were judged by reading.

| option | result |
|---|---|
| One strict queue | A start whose conditions are not met keeps the stop waiting until it expires. With two rules on a door, one unknown badge would shut it for a minute. A start that needs the token which the stop returns is a deadlock. |
| Wait only for a start that has a match | The start acts after the stop, once its conditions are met. |
| The newest event always wins | Every short outage would lose events that could have been served. |
| Expire the older event | The device keeps it, a third rule may be about to take it, and another building's cannot be expired from here. |
| **Wait for a rule that is due, and supersede what cannot act** | Chosen. |

`EventOrder` decides both. A firing is checked before it begins, which spares the devices, and again at its decision, since it may have bound a later event than it was meant to.
No state is new. Superseded events were already logged, passed over and taken off their devices, for the upgrade from 0.4.1. So superseding needs cluster version 6, and before that an event only waits.

The scenarios `events-in-order` and `event-superseded` fail without the fix, and pass with a failover, snapshot or rename after each entry.

## What is left

- Two rules with different homes are not ordered, so [they are refused](events-of-two-homes-are-not-ordered.md).
- An older event is not superseded while a rule without that output is due to take it.
- Rules that each take events of two devices can wait for each other until the events expire.
- A stop waits for a start whose other actuator is dead, until the start expires. Its rule has an attempt on record that says so.
