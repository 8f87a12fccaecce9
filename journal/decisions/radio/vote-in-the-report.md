# The report carries the sensor's vote

## The problem

With the scheduler tuned, the slowest 1% of `campus-peak` were nearly all rooms three hops out, and two thirds of their
wait was the gathering of votes (233 of 338 ms). Uplink frames cannot be merged, and each costs about 7 ms of channel
there. The device that sets a rule off had just spoken, and was then asked to speak again.

## Options

`campus-peak --cells 42 --seconds 40` in `rouse sim`, seeds 11, 12 and 13. Each pair ran on the same commit.

| | p50, ms | p99, ms | µC a firing |
|---|---|---|---|
| Unsafe trial on the first scheduler: ask the reporter nothing | 94, 97, 97 | 813, 659, 568 | 2,143, 2,198, 2,136 |
| its control | 82, 85, 85 | 740, 567, 517 | 2,013, 2,066, 2,018 |
| Offers, with the scheduler unaware that the reporter listens | 79, 81, 81 | 379, 338, 329 | 1,861, 1,895, 1,877 |
| its control | 79, 81, 82 | 384, 348, 362 | 1,738, 1,770, 1,756 |
| **Offers** | **74, 76, 76** | **344, 313, 319** | **1,562, 1,592, 1,593** |
| its control | 79, 81, 82 | 367, 362, 347 | 1,731, 1,788, 1,759 |

Uplink frames fell from 119,000 to 101,000 (seed 12). 314 of 19,881 samples made an offer that nothing used. The first
two trials were never committed: one is unsafe and the other was a mistake.

Three forms were thought through, and the last was built:

1. **The sensor keeps its reading until it hears "logged",** which the shard delays until the decision. No new message,
   but a second kind of lock on the device, in the gateway, in the shard and in the record.
2. **A standing prepare,** issued ahead of the next sample. The shard would have to guess the next pattern.
3. **The device guesses its next number and takes an ordinary lock.** After the turn in which it arrives, an offer is a
   vote like any other, so withdrawal, release, floors, failover and the record's checks needed nothing new.

## Two departures from the design

- It said such a vote must **never cover a `get`**. Here it does, for events, which are 45% of firings. The danger was a
  take that no transaction owns. Under a number it is applied only by that number's commit, and the shard commits the
  number only for a part that is exactly that take.
- It did not foresee that **nobody asked for this vote, so nothing bounds its age.** A frame can arrive 5 s late, and the
  promise is 2 s. Devices therefore keep a lagging copy of the gateway's clock, and stamp offers with it. One gap is left:
  a device that has yet to hear a new gateway stamps by the old one's clock, which passes as fresh with a chance of
  about 15 in a million, and matters only if that frame is also late and every later report is lost.

## Wrong guesses

- I expected the crude trial to show the ceiling of the gain. It showed a loss, because the reporter's "logged" had been
  riding on its prepare, and I nearly dropped the idea.
- The first real version saved frames and spent 7% more charge. The scheduler thought the reporter had gone to sleep,
  and called it for its outcome: 10,094 calls heard by badge readers, against 736.
- Listening after each unanswered report ran a poor device into the overdraft kept for `safety`, so I stopped offers at
  half a bucket. But an offer is cheaper than being asked, and a door with 2,972 badges in a simulated day then spent faster
  just when it had least. Stopping at 2 s left instead cut its unserved firings from 161 to 121. The reader still idles
  about 25 ms while the latch is woken; a nap there is the next thing to try.
- Ending the invitation also lapsed an offer already made, so the first smoke alarm to last 300 ms asked its 200 dampers
  twice. Under a threefold surge that was 2,185 ms against 1,509.
