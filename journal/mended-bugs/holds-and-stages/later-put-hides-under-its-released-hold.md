# A later put hid under a hold that its own stage released

**Found by** soak seeds 10101235 and 10106237, as `whole-in-the-plant`.

**What went wrong.** A transaction held an output above somebody else's hold. A stage after `then` put a value and then released that hold. The transaction committed, and the output fell to the other hold's value.

**Cause.** A put that lies under its transaction's own hold only sets what the output falls back to, so it need not move anything. For a later stage that was decided at the put's line, before the release was seen. The first stage was already judged whole.

**Mend.** Every stage is played whole before its puts are judged. `HeldOutputTest` has both orders of the two lines.

The same sweep failed `alarms-kept` on seeds 10101624 and 10106472. That was the check's error. A rule that an edit adds is not in the record, and its alarms were counted as a client's are, one for each text. They are now summed, and for the rules that are in the record the check also demands one alarm for each match.
