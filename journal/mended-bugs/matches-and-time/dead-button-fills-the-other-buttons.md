# One dead button filled the others

A trial of 0.5.0 on real processes found it. A dead button had a discarded press. No other button's discarded presses were removed, and a healthy one overflowed.

The removal had one attempt and one pause of 30 s for the building, and always began with the same rule.

Each device now has its own attempt. Its pause doubles from 0.5 s to 30 s, and a new event ends it. The cost is an attempt every 30 s for each dead device that has such an event.

`DiscardedEventsTest#aDeadDeviceKeepsNoOtherFull` shows it. The design is in [the dates and order of events](../../decisions/rules/dates-and-order-of-events.md).
