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

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### Heartbeats

A device's **heartbeat** is the longest that it may go unheard before the shard seeks it.

| the device | its heartbeat | shows `silent` after |
|---|---|---|
| has a `heartbeat_s` in `devices.csv` | that | that, and a few seconds |
| is named by a `safety` rule, or by a `health` line | 50 s | under a minute |
| any other | 10 minutes | 12 minutes and a wake period |

A device without a wake-up receiver gets four more wake periods to answer. A line such as `rd b03/health (_, "silent")` depends on
every device of its building. `rouse plan` says how many devices have a short heartbeat, and what that costs.

The shard starts asking after such a device in its scheduled windows, up to three before its heartbeat is up. Any other frame from the device does as well.
At 20% loss a hop that costs the median device about a third of its allowance, and the worst all of it.

Beside that, every device that has taken no sample for 8 to 10 minutes repeats its condition as a numbered sample, in its next scheduled
window. If nobody answers it tries twice more at once, then with several copies about every 10 s, and from the twelfth
try every 150 s.
Quiet is counted from the newest sample in the log. For a short heartbeat the log also keeps when the device last answered, to within a quarter of the heartbeat.
So neither elections nor edits keep a dead device healthy.

One simulated day of a cell of 133 devices that sense nothing, with 1 to 3 hops, 5 to 20% loss a hop and wake periods of
5 to 20 s, under `rouse sim`:

| a day | median device | worst device |
|---|---|---|
| frames sent | 259 | 723 |
| awake outside its windows, of an allowance of 86.4 s | 0.3 s | 4.1 s |

In six such days no device was wrongly shown `silent`.
