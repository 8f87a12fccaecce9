# A pump started after its valve had closed

**Found by.** A tester of the fix for [modbus-unanswered-write-keeps-another-hold](modbus-unanswered-write-keeps-another-hold.md), on real processes.

**Showed.** One part held a valve open and its pump on, for 10 s each. The unit ignored or refused the pump's write for 18 s. The valve's hold ran out meanwhile, and then the pump ran its 10 s.

**Cause.** A hold began its time once its own register stood ahead of a stuck write. For a refused write that was older. That fix had extended it to an unanswered one.

**Tried.** A hold began only once the other holds of its part stood too. That [kept a pump on](modbus-refused-second-hold-keeps-the-pump-on.md).

**Tried next.** A part whose hold ran out before it had stood whole was given up, and the equipment showed `fault`. That [locked out a drive that was only busy](modbus-busy-drive-is-given-up-for-good.md), and
`rouse replace`, the only way on, then wrote the very line, since it is committed and in the shard's bag. It was undone.

**Fix.** The timed holds of a stage count from one shared start. In the [reconciler](../../decisions/wired-equipment/wired-reconciler.md) a hold that runs out is simply no longer wanted, so its value is never
written, and the acknowledgement says `dropped`. A write also carries the time of the next lapse into the bridge's queue, and is not sent after it. A restarted gateway takes the hold's age
from the repeated commit, since its journal has too much left.

**What stays.** A `put` below a timed hold is still written late, as every committed command is. The acknowledgement says how late, and the shard reports that the two never stood together.
The old expected failure asked that such a `put` be dropped, so it was replaced by one test for two holds and one for a hold and a `put`.

**Tests.** `TimedHoldsTest`.
