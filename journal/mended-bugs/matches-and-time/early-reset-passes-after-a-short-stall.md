# A reset from during smoke passed after a short stall

A trial of 0.5.0 on real processes found it. A gateway stood still for 0.7 s while the smoke cleared, and a press from before that restarted the fan.

The filter took an event's earliest time from a doubt that was rounded to zero below a second, and that left out the gateway's own standstill. Far events had the same rounded doubt.

Each event now keeps a logged date with every doubt, unrounded: the batch's transit, the gateway's standstill, the driver's wait, the frame's stamp and a bridge's backlog. The feed carries it to other buildings. The cost is that a press within a few tenths of a second after its lines are met may be discarded.

`EventDatesTest#aPressInAShortStallOfItsGatewayIsStillEarly` shows it, near and far. The design is in [the dates and order of events](../../decisions/rules/dates-and-order-of-events.md).
