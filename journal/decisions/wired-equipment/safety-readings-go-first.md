# Readings for safety go first on a busy gateway

**Problem.** A gateway reports 360 samples a second. With 600 to 1,200 a second of readings that no rule needed, a leak fired its `safety` rule 30 s late, 80 s late, or never. A device's samples reach the log in the order of their numbers, so nothing that has a number can be passed.

| Option | Verdict |
|---|---|
| Exempt the devices of `safety` rules from the pace | Ruled out on paper. Every meter may have a leak contact, and the shard then drops what exceeds 400 a second, whoever's it is. |
| Flush a device's backlog when its contact changes | Ruled out on paper. A hundred contacts at once flush over 10,000 samples, which the shard takes 25 s for. |
| Merge the lesser readings of MQTT reports | Ruled out on paper. A merge is a gap of the whole device, so `when for 20s` would never fire. |
| **Wait before the number is given** | Chosen. Fifty contacts that close for 2 s, beside 1,200 lesser samples a second, all fire within those 2 s on the virtual clock. |

**How.** The shard works out which sensors feed a `safety` rule: by name, through an aggregate, or through a bag that other rules write. A rule of another building lists its points in the plan. `SampleLanes` gives a lesser reading a number only if the pace lets it leave at once, and keeps a quarter of the backlog free. Readings for `safety` share 360 a second among themselves, and the rest make up for them down to a tenth, which stays under the shard's 400. A point that a vote is asked on goes first too. Sensors with limit alarms do not, since twelve of those on each meter would hide the leak again.

**Wrong guesses.**

- Devices with no such sensor were first left with their backlog, and taking turns. Their readings were then 53 to 61 s old under a lasting flood. Now any device waits before the number once it has overflowed. It does not do so sooner, because a backlog carries a start-up's burst without loss.
- Ten MQTT meters at two thirds of the cap raised `overflow` after an outage of 10 s. Repeats used their share for some seconds, so their queues grew, and looked like a flood. The log now counts as away until it has what was kept for it.

**What is left.** After an outage of the coordinators, a reading for `safety` stands behind what its own device kept meanwhile, at most three quarters of a backlog, which leaves at up to 360 a second. On the radio the points only take turns, since firmware is not told which feed `safety`, and one point's overflow still restarts the timers of the others. A plan from before cluster version 7 does not list a far rule's points, so all sensors of its devices count until the site is next applied.
