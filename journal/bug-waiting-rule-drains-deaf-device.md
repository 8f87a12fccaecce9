# A rule that waited for a store tuple drained a device with no wake-up receiver

**How it showed.** With no fault and no commit, a valve spent 2.8 days of its allowance in a simulated hour, and then refused a client's command with `budget`. Its rule read a store bag that lacked the tuple.

**Found by.** A tester of the promises.

**Cause.** A rule that has met such a device in vain rehearses its lines before it meets it again, but it rehearsed only the early ones. A `rd`, a `none` or a counter in a store bag is late. So each look kept the valve awake.

**Fix.** The rehearsal takes in the late lines. Clients that repeat a request on the same bags, which had no such rehearsal at all, have it too.

**Cost.** After a meeting, one more request for each late step.

**Not covered.** A line that must see what an earlier step of the same transaction did to its bag cannot be rehearsed, and nor can those after it.

**Test.** `VainMeetingsTest`.
