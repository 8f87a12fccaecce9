# Superseded events that never expire fill their device

**Found by** an independent test of the core, on real processes, with no fault.

**Shows.** After `safety` puts have superseded 64 presses of a button with `expires_s` of `never`, the button loses each new press, and raises `overflow`. Its rule does nothing until a client takes the old ones with `get`.

**Cause.** A rule passes a superseded event over, and leaves it in the bag for any other rule. Only a commit can remove an event that never expires.

**A fix** would take the event in a transaction of its own, once every rule that fits it has given it up. It has not been tried.

**Mended** by [the latch](../../decisions/holds-and-stages/safety-latch.md). No event is superseded any more. Events wait for the reset, with the alarm `latched`, and are then served.
A device that fills up meanwhile raises `overflow`, as it does behind any rule that cannot commit. Those that 0.4.1 left are taken away after the upgrade.

**Tests.** `SafetyLatchTest#queuedEventsWaitForTheResetAndThenMakeRoomForNewOnes`, `LatchUpgradeTest`, and the case of this name, which now resets the latch.
