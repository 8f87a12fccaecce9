# Superseded events that never expire fill their device

**Open.**

**Found by** an independent test of the core, on real processes, with no fault.

**Shows.** After `safety` puts have superseded 64 presses of a button with `expires_s` of `never`, the button loses each new press, and raises `overflow`. Its rule does nothing until a client takes the old ones with `get`.

**Cause.** A rule passes a superseded event over, and leaves it in the bag for any other rule. Only a commit can remove an event that never expires.

**A fix** would take the event in a transaction of its own, once every rule that fits it has given it up. It has not been tried.

**Test.** The case superseded-events-fill-their-device, as an expected failure.
