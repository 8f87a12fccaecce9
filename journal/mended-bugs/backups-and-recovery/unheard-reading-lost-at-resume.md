# A reading that nobody heard during a pause was dropped at `resume`

**Found by.** The author of the fix for [pause-loses-safety-matches](../matches-and-time/pause-loses-safety-matches.md).

**How it showed.** Smoke came and went while its sensor was jammed in a pause. There was no record and no alarm. The same happened if the smoke was heard and its end was not, and
to a sample that arrived after a later one as the pause began.

**Cause.** A device joins again at `resume`, and dropped its unreported readings. And `UnloggedBags` counted from the first sample that it heard, so it acknowledged those that this had overtaken.

**What lost.** An alarm for each dropped reading would be raised by every unheard thermometer. Draining the old incarnation before the join needs the gateway to know when a backlog has ended, and no device says that.

**Fix.** The shard keeps, until the device has joined, how far it had heard it. The gateway sends that as `logged` in the frame that tells the device to join again. The firmware then keeps the later readings, and those that
it takes while blank, and numbers them after its join with their own times. Rules judge them like any backlog. What the pause did hear enters the bag just before (`recalled`). Wired equipment does the same.

A paused shard counts from the log's last sample. It passes over a gap only once the sample after it has come three times, which shows that the device is ahead of the log.

**Cost.** One item in that frame; the radio protocol is unchanged. The readings are in RAM between the two incarnations, so a power cut just then loses them, and firmware or a gateway of 0.2.0 still drops them.

**Tests.** `PausedMatchTest`, and the two tests of a pause in `MissedTest`.
