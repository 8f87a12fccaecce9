# Missing a device within a minute

## The problem
A device that nobody needed was missed after 12 minutes, so a lag fan started 698 s after its lead fan died.

## Options
Only the last was built.

| option | why not, or why |
|---|---|
| A shorter heartbeat in the firmware | The period depends on the rules, so it would have to be sent and kept in flash. Each beat is a log entry. And in an outage every such device repeats its beat, on a channel that nobody paces. |
| The gateway watches by itself | It would forget at each restart, and need its own copy of the policy. |
| **The shard sends a routine probe** | It needs nothing new on the radio or in flash, covers a new rule at once, and costs a device nothing while nobody is there to ask. |

A probe by wake call cost a device three hops out at 20% loss 0.19 days in four hours, which is more than its allowance. So a probe is
first tried in the device's own window, and becomes urgent only when the heartbeat has run out.
