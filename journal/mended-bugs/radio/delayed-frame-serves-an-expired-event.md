# A delayed frame opened a door for an expired badge

A trial of 0.5.0 on real processes found it. The radio driver was paused for 10 s, and a badge that expires after 3 s then opened its door.

A sample says how old it was when its frame left, and the gateway dated it as if the frame had just left. The offer in the frame had a stamp that showed the delay, but the shard took an event's offer at any age, so the device was never asked. Readings, and so limits and trends, were misdated in the same way.

`FrameAges` now dates a frame by its stamp. The samples of one that is over 1.5 s late are taken for lost, and the device repeats them with their true ages. A lesser delay goes into an event's doubt. `RemoteRadio` drops what comes just after its driver has been silent, which covers frames with no stamp. An offer counts for an event only if the event would outlast a delay as long as the offer is old. The cost is a repeat, and that an event expires up to a few tenths of a second sooner.

`LateReportTest` and `RemoteRadiosTest#aFrameThatWaitedOutItsDriversPauseIsDroppedAndLaterOnesAreNot` show it. The design is in [the dates and order of events](../../decisions/rules/dates-and-order-of-events.md).
