# A device at the slow pace voted just after the deadline

**Found by.** `VainMeetingsTest`, when a change of timing moved its one seed. Of 24 seeds, 18 left the lasting match unserved, so the test had passed by luck.

**Shows.** After [many vain meetings](../batteries/meetings-are-not-rationed.md), a valve with no wake-up receiver listens every 5 s. A match of 20 s then ended with `unreachable`.

**Cause.** A rule's deadline of 5 s runs from the meeting. The prepare waited for the next slot, which is 5 s after it, so the vote came some 20 ms too late.

**Fix.** The gateway tells the shard of a meeting only 1.1 s before the device next listens. That changes nothing at the quicker paces, or while a long window is still open.
The first 12 seeds are all served, where 3 were. Most wait 12 to 17 s: 7 for the sensor's breaker, up to 5 for the window, and 5 for the slot.

**Cost.** A prepare that would just have caught the end of a short window now waits for the next slot.

**Test.** `VainMeetingsTest.aDeviceThatIsMetAtTheSlowPaceVotesWithinTheDeadline`.
