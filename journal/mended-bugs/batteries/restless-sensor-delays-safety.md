# A restless point held up its device's smoke rule

**Found by.** A tester of the core.

**How it showed.** A detector had a second point with five samples a second. Once it was a day ahead of its allowance, its damper moved 41.5 s after the smoke, or never.

**Cause.** Such a device sent one frame in 2 to 4 s, with its 8 oldest samples. The backlog filled and stayed full, and the smoke reading queued behind some 150 others.

**Fix.** `RetransmitTimer.savesOnReports`: rare reports go on only while one of them holds the whole backlog, or the backlog is all of one point and there is no lock. Otherwise the device reports as usual until it has caught up.
In simulation, at 8 and 10 samples a second, the rule committed after 0.8 to 5.4 s. Most of that is the wait for room in a full backlog.

**Test.** `RestlessPointTest`.

**Cost.** A device whose several points give more than 8 samples in 2 s is no longer held to one frame in that time, so it empties its battery sooner.

## A rule on the restless point itself

That rule was still tens of seconds late.

**Tried.** Catching up whenever more than 8 samples wait kept the smoke rule within 3.1 s at every rate from 0.5 to 10 samples a second. But a sensor that chatters at 50 Hz then sent 556 frames in 100 s,
where `BatteryTest` allows 60. Passing over readings would keep both, and was not built: the reading that is passed over may be the smoke.

**Fix.** The battery gives way to `safety`, and to nothing else. The roster already tells a gateway which devices `safety` rules name. A bit in the brief now tells the device, which then never saves on its reports.
A device that still seems to save is told again.

**Test.** `RestlessPointTest.aDetectorWhoseSmokeReadingIsItselfRestlessStillReportsSmokeInTime`, at 4, 10 and 50 samples a second.

**Cost.** Such a sensor empties its battery sooner, under a `battery` alarm. It needs the new firmware. A rule of lower priority on a restless point is still held back with its sensor, as [the limits](../../../docs/guide/batteries.md#restless-sensors) say.
