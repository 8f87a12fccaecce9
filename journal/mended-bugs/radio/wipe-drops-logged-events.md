# A wiped button lost its logged events in silence

**Showed.** An event that never expires was in the log. Its device lost its flash and joined again, and the event left the bag with no alarm and no record.

**Cause.** A join removes every event that its snapshot does not carry. Only a resume told of that, and only for events that never expire.

**Fix.** Every join that drops a logged event raises `overflow`, and lists the events. A rule that was due for one records it as `missed`, as before. This also ends [rejoin-drops-events](../matches-and-time/rejoin-drops-events.md).

**Passed over.** Giving the events back in the snapshot, as a resume does. A resume has asked the device, so it knows that nothing came after them. A wiped device has also lost whatever it had yet to report.
So "start was pressed" and "start was pressed, and then stop" look the same in the log, and giving back the start would run a pump that someone had stopped. The loss is told, and not prevented.

The script that first showed this waits in its set-up for a `safety` put to supersede a press. That [no longer happens](../../decisions/holds-and-stages/safety-latch.md), so it stops there. Without that one wait it passes on real processes: both buttons raise `overflow`.

**Tests.** `RestoredDevicesTest.aWipeThatDropsALoggedEventRaisesAnAlarm`, `aWipeWithNoWaitingEventRaisesNoAlarm`.
