# A late message made its sender seem far, and a lock never ended

**Found by.** Seed 53 of `OvertakenByExemptTest`'s race, in which all that coordinators send to one shard is 2.5 s late for good.

**Showed.** A pump stayed locked for the remaining 100 s of the run, and its part of a commit was never applied.

**Cause.** A node echoed the last message that it took, with how long it had held it since. Each mailbox is read on its own thread, so one that had waited
could be taken after newer ones, and its wait then counted as round trip. The participant's leader thus found itself far, and passed the lead on, as did each heir after 4.2 s.
None led for the five slow answers that `ForeignStarts` needs to date a timed stage.

The first guess was that no real line delays one mailbox alone. No line does, but a shard's thread with a backlog can.

**Fix.** `MeshRoute` echoes the newest message that it has taken. Nothing changes while messages are taken in order.

**Tests.** `MeshRouteTest`, and the seed. It was not tried on real processes.
