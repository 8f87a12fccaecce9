# A gap hid commands that were carried out

**Found by.** `trends-are-whole`, in [the long run with seed 83011](../../runs/promise-check-after-the-last-mends.md#a-command-at-the-end-of-a-gap). The judge was right.

**Showed.** A process of devices was killed for 77 s, and with it the radios of their cells. A fan booted at 14.20 s, voted at 14.44 s, and had its first command decided at 14.46 s.
The trend's gap ended at 14.5 s, with the second command.

**A wrong guess** was that the boot had been dated late. A vote counts only once the log has the device's earlier samples, so the boot was in the log by 14.46 s, and its gap had ended by 14.4 s.
That leaves the device's health, which also makes a gap. The run's record of health was not kept, so this is by elimination, and by a test that shows the same.

**Cause.** `HealthBag` noted whether a cell had its radio only at the leader's ticks, which are 50 ms apart or more. Transactions ask the cell itself. So a device that was heard between the
radio's return and the next tick could vote and be commanded, and yet stayed `unreachable` until it was next heard, or swept up to 10 s later. The trend had stored its commands, and showed none.

**The kind.** Any command that is logged while its output is in a gap was hidden, but for the last, which is carried when the gap ends. A device with a broken probe shows `fault` and goes on
taking commands, so it lost them for as long as the probe was broken. A commit can also come after its device has voted and fallen silent.

**Fix.**

- A diagnosis asks the cell as it is now.
- From cluster version 6, a command that is logged in a gap is also stored as an instant, as the extremes of skipped readings are. The gap stays, and means leave it out.
  `Playback` shows the instant if it changes the value and the gap has not ended in that tick. No format changed, and a command outside a gap costs no more room.

| set aside | why |
|---|---|
| A commit ends the gap | Its vote may be from before the device died. That would infer that the output is observed. |
| Showing each stored value in a gap as an instant | An edit or a restore stores values too, which the hardware may never have. |
| An instant for every command | It doubles the samples of outputs, for the sake of the case below. |

**Tests.** `TrendCommandsTest`. Before the fix, the trend lacked 18 of the 24 commands that waited for a radio in eight outages, and had no row for any of three commands under a broken probe until the gap's end.

**Left, by reading.** A power cut always shows as a gap of at least the tenth of a second before the boot, and that is recorded in hindsight. A command that commits in just that tenth,
on a vote from before the cut, has no instant. It is carried when the gap ends, unless another has replaced it by then.
