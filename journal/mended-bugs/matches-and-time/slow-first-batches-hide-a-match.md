# Late dates and brief terms gave wrong records of misses

**Found by.** A run of 129 cold coordinators with too much work, and 1,191 changes of leader that nobody had planned. Two matches had no record, and twelve doubts were not honest.
The checks were right each time, and are unchanged.

| cause | showed as | fix |
|---|---|---|
| A member that applied a brief term's first entry only in the next term took it for an old log. It logged an outage of all coordinators, so each rule dropped its steps. | 11 doubts about a sensor that had only ever read 600 | A member remembers when it had the newest entry from that entry's own leader, and sets its clock by that. A log whose commits are all slow no longer costs the clock that time either. |
| After an outage, a match that stands begins "now". A late end before that made its length negative, which passed for "too short for its timer" in a rule with none. | A doubt that blamed a power cut, and named a store bag | Only a rule with a timer is asked that. |
| Only the leader after an outage knew from when each line's first step was true. The next took it to have stood for ever. | A silent miss, in the test for the first cause | It is logged with the steps. |
| A sample that came before an earlier one did not age while it waited. | A silent miss | It ages. |
| A session's batches aged only beyond its quickest round trip, and a new leader that is behind has no quick one. A late vote also counted as a watermark at the time of reading. | A silent miss | The wait in the loop's pass and among the unread batches is measured, and is no part of the round trip. The watermark is the batch's time. |

The records do not say how a sample was dated, so they cannot tell which of the last two hid the two matches, or whether it was what is left. In one, a match of 1.3 s vanishes if it is dated about 3 s late, into a time when the other sensor was off.

**Wrong guesses.** A waiting verdict is not lost at a failover, since its steps are logged. And the checks need not learn of unplanned changes of leader: that would have excused the first two causes.

## A delay that cannot be measured

A delay before the process reads the message cannot be measured. If every batch of a session has had it, the leader cannot tell it from a slow way to the gateway, and must not date a sample early, since timers count from that date.
`MissedTest` has a 6 s match that passed for 3 s.

| option | result |
|---|---|
| Take no samples until a round trip is quick | A slow line, or a leader that is behind, would then hear no smoke. |
| Split the round trip by the date | A wrong date would run timers out early. |
| Keep the gateway's clock offset from an earlier session | Not tried. A gateway that has just booted has none, so the doubt is needed anyway. |
| Log with each step how late it may be, which the round trip bounds, and say "may have missed" where that matters | **Chosen.** |

A sample carries the bound only if it is over a second, the error that rules allow any date. So a healthy cluster logs the same bytes as before. The bound follows the sample into the steps, the feeds and the next leader.
`LateDates` finds the stretches in which the lines may have held, and records each that is long enough and has no commit or verdict. A late end makes a `missed` record a doubt, and between alternatives it makes a takeover.

A stretch ends at each step that fails the rule by its bag alone, whatever its date. Without that, a match that had fired would account for the next one.

**The price.** The bound is the whole round trip, so a gateway that was only slow to read its roster can cause a doubt about a match that never was. The records do not show round trips, so `honest-doubt` accepts such a doubt only near a recorded fault. It is unchanged.
