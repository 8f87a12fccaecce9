# Busy MQTT meters hid a leak for minutes, with no alarm

**Found by.** A trial of wired and MQTT limits, on real processes.

**Showed.** A hundred meters reported twelve changing readings once a second. A leak fired its `safety` rule 80 s late, and readings 71 s old were shown with no alarm.

**Cause.** `ReportQueue` told a flood from an absent log by the time between two removals. At a small share one report took longer than that, so the worst floods were kept whole. A merge raised no alarm either.

**Fix.** The log counts as away only if it leaves samples unanswered. A merge raises `overflow`. A waiting report that changes a sensor for `safety` hurries those before it through, without a merge, which would have restarted that sensor's timers. See [the decision](../../decisions/wired-equipment/safety-readings-go-first.md).

**Cost.** When a bridge delivers a backlog faster than the gateway's pace, and a sensor for `safety` changes in it, that device's other trends have a gap, with `overflow`.

**Test.** `BusyMetersTest`.

**On real processes,** with a load average of 100 to 145 on 8 cores, the trial passed once in three runs, and fired at its first look after the leak, 5 s on. In the other two the gateway lost its session with the coordinator. One of those was watched: the gateway had an eighth of a core, its disk did not answer in time, and the leak was in the log within 5 s, but the rule got no vote. It has not been run on an idle machine. A device with no sensor for `safety` raises its `overflow` only once its backlog has drained, up to a minute late.

**A wrong first version** asked the pace about every owed point for each new reading. With 100 fields at fifty reports a second that filled the gateway's
loop, and the case `restless-equipment-blocks-a-safety-rule` failed again: the pump still ran 12 s after the leak. One refusal now stands for the rest of a turn.
