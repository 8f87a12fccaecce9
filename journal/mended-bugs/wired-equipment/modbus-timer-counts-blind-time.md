# A timer counted the time in which a drive was silent

**Showed.** `when for 40s` fired 6 s after equipment came back from 30 s of silence.

**Cause.** Only a boot sample restarts a timer, and the gateway had not restarted.

**Fix.** The first sample after a silence says so, and the shard treats it as the gap that a boot is. If no reading has changed, the condition is repeated to carry it. A boot sample would not do, since it also interrupts holds.

**Cost.** One sample after each silence, and a logged field of cluster version 3. Before that version, and behind a 0.2.0 gateway, the timer runs as it did.

**Test.** `WiredFanTest.aTimerBeginsAgainWhenTheDriveHasBeenSilent`.
