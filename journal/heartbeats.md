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

## What it costs
In `storm`, the share of a day's allowance that the worst damper spends in half an hour, against a target of 2%. The median was 1.5% by wake call, and 0.8% in all the others.

| how it is asked | seed 911 | seed 912 |
|---|---|---|
| by wake call, on version 1 of the radio | 4.6% | |
| in one window, then by call | 2.6% | |
| **in up to three windows, from 25 s of quiet, with a heartbeat of 50 s** | 2.3% | 2.7% |
| from 22 s, with 55 s | 3.4% | 3.4% |
| from 33 s, with 55 s | 3.3% | 3.0% |

None meets the target. The worst dampers had 11 to 20 wake calls where the median had 5, so their windows were being missed. Why was not found.
