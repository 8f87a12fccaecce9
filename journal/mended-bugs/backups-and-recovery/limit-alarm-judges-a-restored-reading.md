# A limit alarm judged a reading that only the backup had

**Mended.** It was in no release.

**Found by** filling in [the lifecycle table](../../decisions/replication/lifecycle-table.md). The cell for limit alarms and a restore had no honest answer.

**What went wrong.** A restore puts the backup's readings into the bags, and they stay until each sensor has joined and reported again. `resume` looked at
every limit at once, and so did each device's first sample, which is its boot.

| history | wrong answer |
|---|---|
| The backup has 900 ppm, from an excursion of 5 s. The sensor has read 400 for two minutes. | An alarm "ppm read 900", though the limit's delay is a minute. |
| The backup has 500. The sensor has read 900 for two minutes, and its alarm is open. | The alarm shows `returned`. It is raised again only after another delay, and never if the sensor is dead. |
| No restore. The reading goes to 900 at the end of a two-minute pause. | The alarm comes at once, because the delay ran from the last sample before the pause. |

**The fix.** A reading's id names the incarnation that took it, and `resume` gives every device a new one. So a limit goes only by readings of the present
incarnation, and otherwise stays as it was. A reading that was heard in the pause is real but has no date: it can end an alarm, or raise one that has no delay.

**Options that were not taken.** Skipping devices that have yet to join leaves the gap between the boot and the first reading. Leaving readings out of a restore would
end the rules' matches, which would then fire again.

**Cost.** An excursion that begins in a pause is timed from its sensor's first report after it.

**Tests.** Three in `LimitAlarmOutageTest`, one for each row. All failed before the fix.
