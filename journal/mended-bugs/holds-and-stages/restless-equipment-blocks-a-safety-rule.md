# A restless MQTT device keeps a safety rule from firing

**Found by.** An independent test of the fixes to equipment, on real processes with mock equipment.

**Showed.** A meter reported 1,000 changes a second, and then a leak. 20 s later its `safety` rule had not stopped the pump, and no alarm was open. 0.4.0 does not stop it either, but at 600 changes a second it raised `overflow` and `blocked`.

**Cause.** A gateway passes on 360 samples a second, and [queues every report](../interfaces/mqtt-backlog-hides-an-excursion.md), so the present fell ever further behind. A vote waits for an empty queue.

**Fix, in part.** If the queue grows over 5 s in which the log is taking samples, and its oldest report came promptly, it is merged into one report, after a gap. A bridge's late backlog is still played whole.

The first try gave the sampler all the waiting reports to merge one by one. The gateway then lost its connection to the coordinators. The second merged whatever had waited 5 s, and so hid an excursion during an outage of the coordinators.

**Cost.** Such a device's readings are some seconds old, and its gaps can raise `missed`.

**The rest of the fix.** A vote waits only for reports that change a point that it reads. If that point is itself restless, and a flood was merged in the last 10 s, a `safety` vote has the queue merged at once.

**Tests.** `LateReportsTest.aSafetyRuleCommitsOnADeviceThatFloods`, `aFloodOfPromptReportsKeepsNoAlarmWaitingForLong` and `reportsThatPileUpWhileTheCoordinatorsAreAwayAreNoFlood`, and the case of this name in `checks/bugs`.
