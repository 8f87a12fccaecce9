# A skipped hour lost a `when for`

**Showed.** A rule with `when for 10m` and `rd clock ("hour", 1)` neither fired nor was recorded on the night when summer time began in London. It was reported as skipped-hour-loses-a-when-for.

**Cause.** The clock shows a skipped minute for an instant, and a timer counts real time. The match ended as one that was too short.
The same befell hours that the change only shortens, such as `in 1..2` with `when for 90m`, and a schedule's span that begins or ends in the skipped hour.

| Option | Result |
|---|---|
| Only record `missed` | The manual promises a firing each day. |
| Date the skipped minutes an hour back | Every timer on them is due at once, also one that its hours never hold, and out of order. |
| Always count skipped minutes | It shortens timers that work today, and those that guard a sensor's reading. |
| Count them only for lines that tell the time, and only if the timer cannot run out otherwise | **Chosen.** |

**Fix.** `SkippedHour` tries the rule against each local minute of such a timer. If its hours hold the timer on paper and not in real time, it runs out at its usual local time.
The clock shows every skipped minute for that, so rules still fire in order. Other lines must really have stood for the whole time.
If they have not, or the schedule has turned off first, or an outage passes over the change, the rule gets `may_have_missed`.

A plan now lists the schedules of other buildings that its timed rules read (`far_schedules`, cluster version 6). A stored site gets them at its next `apply`.

**Autumn** needed no change. A timer runs in real time, and the moments keep a rule from firing in both passes.

**The checks.** Rules on `clock` have no timeline of the room. A timed rule on a schedule now has none either, but only in a run that includes the start of summer time.

**Tests.** `SkippedHourTest`, with three zones, failovers at the change, and the repeated hour.
