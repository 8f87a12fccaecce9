# The wake call asks for the vote

## The problem

The peak's p99 stood at 320 ms, and the last search of the scheduler's constants had found nothing. Four fifths of the slowest
firings were rooms three hops out, and two thirds of their wait went on gathering votes. A vote needed three things to get
through, each with a chance of about 0.6: the call, the prepare and the answer. The prepare took 11 ms of a data channel that
was 42% busy on average. The call takes 14 ms of another channel, **however many hops there are**.

## Options

A one-firing model of an idle cell, 3,000 draws of a room with four voters at three hops. Times run from the first call to the last vote.

| | p50 | p90 | airtime, ms |
|---|---|---|---|
| Call, then prepare (as it was) | 102 | 155 | 79 |
| The same, and a lone straggler votes twice | 100 | 145 | 78 |
| **The first call that a device hears draws its vote; prepares repair** | **78** | **121** | **60** |
| Later calls draw it again too | 82 | 122 | 63 |
| Calls alone, with no prepares | 91 | 137 | 51 |

A call carries nothing, so the device has to vote before it knows its part. Three ways were thought through:

1. **Remember the last parts** and lock the likeliest. A latch's value is new each time, and a damper's alternates.
2. **Tell by which address it was called.** Real receivers can, but the hardware model says that a call carries nothing else, and
   I did not want a gain that rests on how that is read.
3. **Lock the point for any value in its range,** say what that range is, and let the commit bring the value. This was built.

The device still checks everything itself: the range that it states is its own. What it gives up is the right to drop such a lock
when the prepare arrives after all, because the gateway may have counted it. So both ends judge by one function, `Cover.covers`.
This is no cached `ok`: the device is woken, checks itself and writes flash for each transaction.

## The steps

Single cells with real firmware and a toy shard: 200 cells and 53,000 firings at the peak, and 100 cells at a load of 0.05.
One run each. Runs of one setting differ by about 4 ms at p99.

| | peak p50 / p99, ms | µC | low p99 |
|---|---|---|---|
| Before | 76 / 319 | 1,566 | 213 |
| Ready at a call, exact wake groups | 70 / 308 | 1,587 | 198 |
| No answer to a call that may be a poll | 70 / 304 | 1,496 | |
| "Logged" waits for a ride; later acknowledgements; more calls | 67 / 286 | 1,414 | 192 |
| Two searches over 33 and 42 constants (SPSA, 170 steps each), and a call that began before the outcome is ignored | **65 / 267** | **1,257** | **180** |

The searches' clear signals were to repeat a report as soon as its call is overdue, to hold "logged" for 100 ms, and never to wait
for an answer before calling again. Ignoring late calls alone took 11% off the charge, and a latch from 48 ms awake to 27.

## What lost

| idea | with | without | |
|---|---|---|---|
| Young firings hold back while an old one gathers votes (c5e8422) | 299 | 304 | Within the noise, and 2 ms more at the median. |
| Allow for frames that nobody expected (c5e8422) | 304 | 292 | |
| A device ignores a prepare that has crossed its vote (4a00761) | 290 | 272 | It saves 8% of uplink frames. The second vote is a useful copy. |
| Time-outs that grow with the gateway's own wait (4a00761) | 268, 271 | 272 | Within the noise. |
| All copies of a late firing's commit go first | 305 | 289 | |
| Blind commits stop at 1 in 100 | 349 | 304 | Half applied for 268 ms at p99. |
| Late firings vote twice, or are asked sooner; first votes go twice | 268 to 277 | 271 | Not kept. |

A firing now takes 58 ms of airtime: 20 for outcomes, 14 for votes, 9 for prepares, 7 for reports and 6 for acknowledgements.
Outcomes are the largest item, and blind copies are the cheapest way that I found to make a miss rarer than the 1% that p99 allows.
I see no further step toward 250 ms but fewer hops.

## What went wrong

- **Polls drew votes.** A call for a lost acknowledgement made the device lock, which needed a release: 0.45 unwanted votes a firing,
  and a third more airtime. Both ends now know when polls come.
- **A release drew the next vote, without end.** Blind copies of a release called a device that had been released, which locked again.
  One light spent 0.27 of a day's allowance so. It showed only in `storm`, as a device that had no business among the worst.
- **A device that is never heard stayed locked for an hour,** under a number that nobody knew. `FieldTest` caught it.
- **A full channel collapsed.** With every link at its worst, 31% were served within a second, against 59% with prepares, because votes
  no longer took turns. Devices are now uninvited above a load, and listen longer when their vote had to queue: 69%.
- I expected priorities to matter, since one firing in ten makes the tail. None did. The slow firings wait for each other.

## Devices with no wake-up receiver

This was the worst of the untidy cases that airtime does not limit. The misses were nearly all three hops out, and lasted all through
the run. The gateway dated a device's window by its newest report, which the queue had delayed by more than the 20 ms that the device
listens. A queue only ever makes a window seem late, so it now keeps the earliest report, aims wider while it has few, and the slot grows
with the hops. On one scenario of 21 cells, firings served within a second went from 93.9% to 98.9%, and the worst device from 0.76 of a
day to 0.34. The smoke rule had never committed there: the dampers met first were back in their windows before the last was met. They
are now renewed, and it commits after 20 s, which is the longest wake period.

## The storm's detector

It spent 0.37 of a day at three hops, and 0.45 in the first version of this change. Repeating "logged" blindly in a quiet cell, and leaving it out of its
dampers' wake group, gave 0.32; ignoring late calls and fewer blind releases, 0.27. Confirmed releases cut its calls by a fifth, and its charge not
measurably. More than half of what is left is its own 238 reports over a path that loses half of all frames.

A second round went after those reports. These are three or four seeds each of one three-hop scenario in `rouse sim`; seeds differ by 0.01.

| | days | `campus-peak`, 42 cells: p99 in ms, µC a firing |
|---|---|---|
| Before | 0.28 | 275, 1,332 |
| Repeats of a report go in pairs (part of `f299ef4`) | 0.25 | **285, 1,380** |
| And a sensor sleeps while no answer can come | 0.24 | the sleep alone changes nothing |
| And fewer calls to release a reader, or none, so that it asks | 0.23 to 0.26: no gain | not run |
| **Kept:** the sleep, a release confirmed in copies, and pairs only in an idle cell | 0.23 | 276, 1,335 |

On three new scenarios with the detector three hops out, it went from 0.30, 0.28 and 0.27 to 0.24, 0.25 (0.248) and 0.23. That is just inside the target.

- I first slept after every try. A device one hop out, which assumes two until told, then slept through every answer for good. The cold start showed it.
- One seed in sixteen cost 0.36. The detector had missed all four tellings that it should stop making offers, and listened through every
  wide transaction. An offer now makes the gateway tell it again.
