# Limit alarms, routes and the shelf

**The problem.** In a trial by a controls engineer's daily jobs, a fridge alarm took a five-line rule and had no deadband. An excursion of 170 s during a gateway outage raised nothing about the fridge.
No alarm had a severity, and the nearest thing to shelving was to disable the rule, which needs an admin.

| question | chosen | not chosen, and why |
|---|---|---|
| How is a limit declared? | A row of `alarms.csv`. An alarm list is a spreadsheet wherever ISA-18.2 is followed, and the same rows can route Rouse's own alarms. | A statement in the rule language, which would still need a second place for `silent` and `disk-low`. |
| What evaluates it? | `Excursions`, in the replicated state, at each logged reading. | Expanding it to rules, which was the first plan. A deadband needs two rules and a store bag, each firing wakes the sensor to vote, and a probe that dies while warm cannot vote at all. |
| Who raises it? | The leader, from the state's list of what is due. | The state itself. It has no wall clock, and a delay ends with no fact to mark it. |
| Where are severity and route kept? | Nowhere. They are worked out from the plan for each listing. | In the alarm. An edit would not reach open alarms, and 0.3.0's would need a migration. |
| What is shelved? | A kind and a subject. | An id. The alarms most worth shelving chatter, and a condition has a new id each time. |
| When does an escalation's time start? | When the alarm last began to wait for a person. | At its last raising: an alarm that chatters would never escalate. |
| Which timer? | One of the loop's, for the next thing due. | The agenda's. Those make a leader keep logging the time, so an alarm shelved for a week would keep its building from resting. |

**The model.** `LimitAlarmTest` counts seconds in ten lines. Thirty seeds of 600 s draw readings, acknowledgements, shelvings and failovers. Its first run failed on 27 seeds, all after a failover:
the fixture's next leader starts its clock at the last entry, as after an outage of all members. That only lengthens a delay or a shelving, by 90 s at most, so the test logs an entry first.

## Late readings that come one by one

On real processes, four excursions of 2 s that a dead gateway had held up raised a limit with a delay of 5 s four times. The leader judged each late reading before the next had come.
The same story in simulation raised none. The first mend held the alarm back for 5 s after a late reading. A new leader did not know that a reading had been late, and raised the alarm all the same.
So did any leader if the reading that ended an excursion was the first to be held up.

Both took silence for proof. Now the leader asks the sensor when the delay is up, and raises the alarm once the sensor's watermark has passed that time, as rules' timers do. That costs one ping for each alarm.
A sensor that has not answered within its wake period and 10 s, or a minute at most, gets its alarm too, which then ends "when the sensor was last heard". A probe that dies warm must not go unnoticed.
