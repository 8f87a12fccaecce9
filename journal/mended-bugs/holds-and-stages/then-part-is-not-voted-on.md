# A commit promised a later stage that could not be applied

**Showed.** A panel's lamp moved, its log was full, and the fan of the last stage never moved.

**Cause.** A commit applies all of a part, so a device that acts in the first stage is not asked about its later lines. Ranges are checked by the shard and fitness by any vote, which left room. Even a vote keeps no room: its lock is released, and after 25 s another transaction could fill the slot. Also, a follow-up that had failed a few times was paced and aborted with `budget`.

**Fix.** `OwedRoom` counts a device's tuples and bytes from its mirror, with all that is undecided or owed. It refuses a promise that would not fit, and a put into a slot that would take owed room. A second vote was not tried: it would keep no room, and a mark on ops would need new firmware. Follow-ups pass the ration, and the limit on a store bag.

**Cost.** The count of bytes errs high by up to 11 bytes a write and 64 a test, so a nearly full device refuses a little sooner. Holds and events are never refused for owed room.

**Tests.** `OwedRoomTest`.
