# Events that never expire, through a pause or a restore

**Problem.** A restore [dropped such events in silence](../../mended-bugs/backups-and-recovery/restore-drops-waiting-events-in-silence.md). A pause [dropped those](../../mended-bugs/matches-and-time/rejoin-drops-events.md) that occurred in it, that nobody had compared, or whose device differed in anything. But keeping one that a lost commit took would serve it twice.

**Chosen.** The device is the witness: a commit that takes an event takes it there. So an event is kept if the bag has it and the device says, by its number and in the same incarnation, that it has it too. `EventCheck` logs the answers, from the epoch's start to the join. A device that has not been asked by the resumption is asked before it is told to join, as `LateComparisons` did already for interlocks. One more question, which takes the known events and asks for `none`, finds those that the bag lacks.

These were weighed by reading. None was built or measured.

| passed over | why |
|---|---|
| Keep the events in the bag, and change nothing else | It mends a restore in place, but a replacement cluster stays silent. |
| Add the backup's events to those of a shard that knows the device | Each that was served since would be a finding and a false alarm. |
| Trust an event that is heard in the pause | After a loss of the log, it may be a repeat of one that a lost commit took. |
| Have the device report all its events again | That would keep even those that only a lost cluster knew. It needs new firmware, and 0.5.0's would still need the questions. |
| Raise `overflow` as the comparison finds an unknown event | It may be on its way to the bag. The join raises it. |
| Hold back the join of every button that has not been asked | Each such device reopens its cell's session. Only those whose events never expire are held back. |
