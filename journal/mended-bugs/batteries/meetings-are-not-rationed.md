# Meetings were booked in no ration

**Found by.** A tester of the core, in simulation.

**Shows.** A rule commands a valve that has no wake-up receiver. Its match comes every 20 s and lasts 0.3 s, so it has mostly ended before the valve's window. The valve is met all the same, and stays attentive for 12 s.
In ten minutes it spent 276,285 µC, where the table allows 129,600 in an hour. By reading, so does a client whose deadline keeps ending before the meeting. The device's own level still stops it short of three days.

**Cause.** A ration books the parts that fail, and a meeting that leads to no part has none.

**What was mended.** Meetings for a firing that [is bound to fail](waiting-rule-drains-deaf-device.md) no longer take place.

**What was passed over.** Nothing shows that a match will end too soon. Booking such meetings would pace the rule after about nine of them, at one try in seven minutes, and a match that did last would wait that long, even at `safety`.
That was judged worse, and not tried. Calling a meeting off needs a new word to the gateway, and would save only those that have yet to take place.

**Fix.** The meeting is made cheap, and the rule is not paced. The gateway adds up how long a device has been attentive since its last vote. Past 75 s it asks for a slot every 5 s in place of 250 ms (`AttendPace`).
A match that does last waits [up to 5 s longer](../replication-and-overload/slow-pace-misses-the-deadline.md), once. At 4 s an hour of such matches still cost 0.28 of a day. Listening in the windows alone was passed over: with a period of 20 s a round would outlast its deadline.

**Test.** `VainMeetingsTest.aMatchThatKeepsEndingBeforeTheMeetingKeepsToTheTableForAnHourAndOneThatLastsIsServed`.
