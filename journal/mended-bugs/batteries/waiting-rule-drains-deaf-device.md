# A rule that waited for a store tuple drained a device with no wake-up receiver

**How it showed.** With no fault and no commit, a valve spent 2.8 days of its allowance in a simulated hour, and then refused a client's command with `budget`. Its rule read a store bag that lacked the tuple.

**Found by.** A tester of the promises.

**Cause.** A rule that has met such a device in vain rehearses its lines before it meets it again, but it rehearsed only the early ones. A `rd`, a `none` or a counter in a store bag is late. So each look kept the valve awake.

**Fix.** The rehearsal takes in the late lines. Clients that repeat a request on the same bags, which had no such rehearsal at all, have it too.

**Cost.** After a meeting, one more request for each late step, or one more round that holds its tuples for a moment.

**Two more cases.** A line that must see what an earlier step did to its bag cannot be rehearsed, and such a rule spent 0.65 of a day in ten minutes. It now has a *dry* round, which binds every line, meets nobody, and lets go.
A `none` on a broken sensor was put to the vote each time, which cost the sensor and the valve 0.7 of a day each. The shard now refuses it as the sensor would.

**Found on the way.** From its second round on, a rule that sends a reading to an actuator rehearsed such lines too, found them unmet, and waited for its next attempt. It no longer rehearses them. `WastedVotesTest` has that case.

**Test.** `VainMeetingsTest`.
