# Busy MQTT meters hid a leak for minutes, with no alarm

**Found by.** A trial of wired and MQTT limits, on real processes.

**Showed.** A hundred meters reported twelve changing readings once a second. A leak fired its `safety` rule 80 s late, and readings 71 s old were shown with no alarm.

**Cause.** `ReportQueue` told a flood from an absent log by the time between two removals. At a small share one report took longer than that, so the worst floods were kept whole. A merge raised no alarm either.

**Fix.** The log counts as away only if it leaves samples unanswered. A merge raises `overflow`. A waiting report that changes a sensor for `safety` hurries those before it through, without a merge, which would have restarted that sensor's timers. See [the decision](../../decisions/wired-equipment/safety-readings-go-first.md).

**Cost.** When a bridge delivers a backlog faster than the gateway's pace, and a sensor for `safety` changes in it, that device's other trends have a gap, with `overflow`.

**Test.** `BusyMetersTest`.
