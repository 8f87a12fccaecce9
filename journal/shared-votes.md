# One vote for many readers, and votes that age one by one

All figures are from `rouse sim` with seed 31337, unless they say otherwise.

## The problem

Each transaction had its own part on each device. A fire sensor that 500 rooms read was woken eight times a second, and
44% of `shared-sensor` was served. In `fire-mode`, 3,000 rules queued for one sensor, and the p99 was 11.7 s. A round also had one
age for all its votes, counted from when the shard asked. So `read-all` asked all 200 sensors again whenever one was slow, and
committed once in nine.

## What was built

A device's number became an object of its own (`NumberedPart`), which several readers can hold. Each has its own age, and the gateway
says how long its request waited for the channel.

| | before | shared votes on radio version 1 | on version 2, with the changes below |
|---|---|---|---|
| `shared-sensor` | 44% served | p99 122 ms; the sensor spends 2.06 days | p99 134 ms; 0.52 day |
| `fire-mode`, p99 | 11.7 s | 0.93 s | 1.19 s |
| `shared-fan`, p99 | 20 s | 8.5 s | 6.0 s; 7.3 to 9.4 s on four other seeds |
| `read-all`, p99 | 1 of 9 commits | 6 of 9 | 2.1 s; 1.5 to 2.3 s on five other seeds |

## The options

| option | verdict |
|---|---|
| A new lock for each 1.5 s of readers | Not built. It needs a release and a call each time, where asking again under one number needs only the call. |
| Asking again under an offer that others rely on | Unsafe. A prepare ends an offer, and another reader may commit in the gap. Such readers move to a new number, and a kept lock starts as a plain one. |
| Keeping every sensor's lock for a while | Not built. A lock holds back the next sample, and so would cost the main job its offer. Only a sensor that is read three times in a row, with no sample between, keeps it. |
| One part, with the last value, for a batch on one actuator | Rejected. Each commit must be applied, and the device already answers a frame of parts with one vote. |

## Wrong guesses

- **That old votes should be asked for again while the last few first votes are awaited.** That is right for 200 dampers and one
  sensor. For 200 sensors it kept the stragglers off the channel, and second asks come more slowly (110 a second) than first ones (150), so
  the round never caught up: p99 32 s. Waiting for every first vote, and allowing an age of 1.9 s in place of 1.8, gave 2.1 s. The longer age
  alone was no help. This is near the limit: a cell of these paths cannot keep many more than 200 votes fresh.
- **That `shared-fan` was short of airtime.** It was waiting. A member of a chain asked its sensor again only once all before it had
  their votes, and asking again voids an offer. So 56 rooms asked one after the other. Mending that took the p99 from 8.4 to 6.0 s. What is left
  is mostly reports that take seconds to get through when 100 sensors speak at once.
- **That rooms reach the fan in the order of their ranks.** They come in the order of their sensors' votes. Letting an older command follow a
  younger one ended the rounds that gave way, but alone it did not move the p99.
