# An outage erased a wired point's trend back to its last change

**Found by.** An independent test of the records on real processes (wired-trend-erased-back-to-last-change).

**Showed.** A fridge read 12 for 45 s. After its gateway had restarted, the export of those same seconds said 0.1 s. A silent probe, a hung gateway and a power cut did the same.

**Cause.** A gap begins where the log last has word of the device. An unchanged poll makes no sample, so that was the last change.

**Fix.** The gateway says every 5 s that a poll was answered, once the log has all of the device's samples. The leader logs that time before anything that can open a gap, and otherwise every 30 s,
in case it is lost together with the gateway. It uses a fact that every release already applies.

**Passed over.** Inferring the contact from the gateway's heartbeats, less the time in which it notices silence. That needs no message, but both ends would have to know the same timers, and an error would call unobserved time observed.

**Cost.** One item every 5 s and one lazy fact every 30 s for each wired device that is at rest. A gap begins up to about 6 s before its outage, or about 40 s if the leader was lost too. A gateway of 0.4.0 tells nothing, so its gaps are as long as before.

**Test.** `WiredTrendTest`.
