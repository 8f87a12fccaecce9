# The last points of a busy meter were never reported

**Found by.** A trial of wired and MQTT limits, on real processes.

**Showed.** Fifty Modbus meters had twelve changing readings each, which no rule read. A leak contact that closed for good never reached the log, and its `safety` rule never fired. As each meter's first point it fired 30 s late.

**Cause.** Owed readings were paid from point 0 upward, so the first few took all the room that came free. What did get a number waited behind a full backlog, which drained at the device's share of 360 samples a second. Besides, any point's overflow restarted the timers of all the device's points.

**Fix.** Owed readings take turns, on the radio too. The roster names the sensors that feed a `safety` rule. They have a pace of their own, and their device's other readings get a number only when they can leave at once. From cluster version 7 on, a wired sensor's overflow restarts only the timers that read it. See [the decision](../../decisions/wired-equipment/safety-readings-go-first.md).

**Cost.** A device with such a sensor raises `overflow` after a burst of about 720 samples on its gateway, where its backlog used to take more.

**Test.** `BusyMetersTest`.
