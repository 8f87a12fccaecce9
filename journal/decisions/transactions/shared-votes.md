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

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### Votes of sensors

A vote counts only once the log has every sample that the device took before it. So the leader sees even a brief break in a
match before it decides.

A sensor locks the pattern that it was asked for. If a client's `rd` binds a variable, as in `("ppm", ?p)`, it locks the very reading.

The room can change after a sensor has voted, so a vote grows stale. When a commit is proposed, each sensor's vote is at most
1.9 s old, less the time that the log has lately taken to commit an entry. While that is over 1.6 s, transactions that read sensors
wait, and at their deadline end with `unreachable` and name the log. Time in the gateway's queue does not count. Only the votes that are growing too old are
asked for again, and only when nearly all other devices have answered. A round of five seconds thus asks its sensor twice. Of many sensors the oldest
votes are asked for first, and they are released a moment after the commit, so that the actuators hear first.

One vote of a sensor serves all who read it meanwhile. A fire sensor that 3,000 rules read is woken once.

| | |
|---|---|
| Who can share a lock | A transaction that only reads sensors on that device, if the lock is for the same pattern or for the very reading. |
| When sharing ends | When a sample breaks the lock or the device withdraws. Also about 10 s after the lock began, so that it ends well inside 30 s. |
| A busy sensor | After three reads within 1.5 s of each other, it keeps its lock between readers, and is asked about once a second. |
| A changed reading that still fits | The reader asks that sensor afresh. The votes of its other devices stand. |
| A round that lets go | Its sensors' votes can serve the next round, if that follows at once. |

An actuator's vote is never shared or kept. Every actuator is heard from in every round, so a fan that has died cannot be committed.

### Time

Atomicity and the order of commits rest on no clock. Two other things do.

- **The age of a sensor's vote.** The device, the gateway and the leader each time a piece of it, on clocks that only count up. A drift of
  50 ppm adds 0.1 ms to the bound of 2 s. An offer is dated by the device's copy of the gateway's clock, and looks too young if the two drift apart by over
  200 ppm. Its way from the gateway counts too: the leader stamps its messages, and each batch from the gateway echoes a stamp plus the time since
  it came, so an offer that a partition held up is too old and the sensor is asked again. Samples and events age by their wait in the leader, and by what their batch took beyond the quickest round trip, so none is dated before it was taken. If even that trip took over a second, rules allow for an earlier time.
  A machine's steady clock may stand still while it is suspended, so a forward jump of its date and time is added to the age too.
- **A new epoch** takes its numbers from the leader's date and time. If that clock shows a time before the lost log's
  last use, and the gateways have lost their disks too, part numbers can repeat.

`when for` timers, long holds, the expiry of events and the life of a key run on the shard's **steady clock**. A new leader continues it from the last log entry, so it never
runs fast, and ignores a jump of the date and time. An idle leader logs an empty entry each second, so a restart loses at most that much.

The date and time never tell how long something took. A leader that has the clock only from old entries, as after a power cut, logs that some
time is missing. An event's device then times it alone. If that loses power too, nobody knows the event's age, so it expires.
A hold goes on.
