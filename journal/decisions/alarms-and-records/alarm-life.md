# The life of an alarm

**The problem.** An alarm had two homes. Raised ones were in the log, and an acknowledgement [deleted them](../../mended-bugs/alarms-and-records/ack-clears-a-live-alarm.md). Conditions were worked out for each status, so
a new leader [lacked some](../../mended-bugs/alarms-and-records/failover-hides-noticed-alarms.md), and the client made up for that with timers of its own. Four outputs could give three answers.

**The design.** The leader compares causes with the log once a second and for each status, and logs the difference in `AlarmsChanged`. A status shows only what is committed. It waits up to
250 ms for a change that it has just found, so it is as fresh as before, and a slow log cannot make a building look leaderless. A building at rest logs nothing more.

| question | chosen | not chosen, and why |
|---|---|---|
| How does code raise a condition? | It lists what holds now, as before. `LoggedAlarms` finds what opened and cleared. | A call at each change. Every forgotten path would leave an alarm open for ever. |
| What are conditions' ids? | A count of their own, shown as `c3`. | One count for all. Every start has an `unserved` or a `paused`, which would take the ids that a restore gives back to raised alarms. Acknowledging by kind and subject could mark a later incident unseen. |
| When does a rule's cause end? | The leader asks the rule whether its match stands. In doubt it does. | Ending it where the state removes the rule's mark. That is exact, but covers neither `blocked` nor `unworkable`. |
| A match that ends and returns between two looks? | The alarm keeps the time at which its match began, and a commit of another match takes the acknowledgement off. | Taking it off at every firing. A rule that also copies the reading would call a person for each sample. |
| `alarm "at", ?t`? | A later text of the same match that differs only in numbers adds to the first alarm, as its `latest_text`. | Letting the newest text take the cause over, which was tried first: one loss of pressure still left 14 alarms to acknowledge. Replacing the text: a webhook would call a person for each reading. Joining any text, which was tried second: a leak in another room hid under the first room's acknowledged alarm. |
| Alarms of 0.3.0? | The stored flag is `cause_ended`, so an old alarm counts as lasting until a leader has looked. No migration is needed. | A flag `lasts`, whose default would let the first acknowledgement after an upgrade delete a live alarm. |
| A live alarm in a mixed cluster? | The acknowledgement is refused, and says why. | Deleting it as 0.3.0 does, which is the bug. |
| Conditions in a backup? | None. | A week-old `battery` alarm would show for an hour after a restore. |

**The model.** `AlarmLifeTest` has an alarm's life in twenty lines, with no leaders in it. Forty seeds of sixty steps draw causes, acknowledgements, new readings, failovers, and acknowledgements that
are lost with their leader, for five sorts of alarm.

**A wrong guess.** A restore or a resume seemed sure to empty the rules' view for a while, and so to close an acknowledged alarm. A wait of 30 s for the devices to join was built against that. A planted bug
showed that nothing needed it, since a backup has the fired matches and a device's readings outlast its join. Only the wait in the pause itself is left.

[Limits, routes and the shelf](limit-alarms.md) are built on this.

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### The life of an alarm

Every alarm is in its building's log, with its id and its acknowledgement. So the status, the console, the webhook and MQTT show the same alarms
under any leader. **An alarm whose cause lasts stays open.** Acknowledging it marks it, with the token's name and the time. Handling alarms has severities, routes and shelving.

| alarm | id | its cause lasts while | it closes |
|---|---|---|---|
| A condition | `b01:c3` | the table below says so | when its cause ends, acknowledged or not |
| A rule's `alarm` line | `b01:3` | the rule's match stands | when it is acknowledged and its cause has ended, in either order |
| A limit alarm | `b01:3` | the reading has not returned to normal | the same |
| `blocked` | `b01:3` | the rule matches and has not committed | the same |
| `unworkable` | `b01:3` | the rule's `when` cannot be worked out | the same |
| Any other, and an `alarm` line of a client or of a rule that takes a tuple in `when` | `b01:3` | never: it tells of something that happened | when it is acknowledged |

- A cause that returns calls a person again: a new match takes the mark off its alarm, and a condition that returns has a new id.
- A leader looks at the causes once a second, and for each status. No rule's cause ends while its building is paused.
- A new leader has to notice some conditions afresh, and shows each as `unconfirmed` until it has. One that it does not notice clears after 30 s:
  `protocol`, `outdated`, `halted`, `in-doubt`, `throttled`, `too-slow`, `expiring`, `expired`, `disk-low`, `disk-full`, `history-full` and `mixed-releases`. For `crowded` that is 5 minutes, and for `battery` an hour.
- A backup has the raised alarms with their marks, and no conditions. A rule that fires again after a restore takes its mark off. A condition belongs to a name, so that of a renamed device opens again, unmarked.
- Until every coordinator is upgraded, conditions have no id and are not logged, and an alarm whose cause lasts cannot be acknowledged.
