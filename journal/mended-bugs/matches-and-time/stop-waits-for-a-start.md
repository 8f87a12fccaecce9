# A stop waited for a start whose lamp was dead

A trial of 0.5.0 on real processes found it. A pump ran on for 60 s after its stop.

A start ceased to count as due only after `nok`.

It also does once it cannot reach a device that the stop does not need. It need not wait out its deadline first. A superseded `safety` event now raises `missed`. The cost is that such a start is lost, with the record `superseded`, even if its lamp returns a moment later.

`RivalEventsTest#aStopSupersedesAStartThatCannotReachItsLamp` shows it. The design is in [the dates and order of events](../../decisions/rules/dates-and-order-of-events.md).
