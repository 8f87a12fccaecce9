# Collisions collapsed a cell

**Found by.** The review of 0.2.0.

**How it showed.** Eighty `safety` rules fired at once in a cell of far links with hidden pairs. Locks lasted 44 to 63 s.

**Cause.** Both ends saw congestion only as waiting, and frames that collide do not wait. A release is given up after its blind copies, and the device then asked about once in four seconds, in one copy.

**Fix.** The gateway [counts loss as congestion](../decisions/radio/lean-radio.md#where-frames-collide). That left a tail: under one rule of 96 dampers, the longest lock of ten runs was 16 s to over 30 s. So a device whose lock is
12 to 30 s old now asks every 1.5 s, in several copies. Few locks get so old, and it stops at the bound, where the gateway is more likely gone. The longest lock of 16 such runs was then 16 to 26 s,
and of the eighty rules 9 to 19 s.

That was not enough six hops out. In a cell of 26 rooms with calls of 50 ms and six pairs in ten hidden, four runs of six had a lock of 46 to 71 s, and 145 of 330 firings went unserved.
With [reservations](../mended-bugs/radio/jammed-far-cell-misses-firings.md) all six keep every promise that `rouse verify` checks, and one firing goes unserved. `WideRulesTest.locksEndInADeepCellWhereMostPairsAreHidden` guards that.

With bursts of loss and slow calls, two runs of twelve still had a lock of just over 30 s. The one that was traced was taken while the whole cell joined, which jams it for over a minute.
A device was called twice for a "logged", heard that between the calls, and took the second for a prepare. It now ignores that call, as it does one that follows an outcome. Of 31 such runs none then broke a bound.
`WideRulesTest.locksEndInADeepCellWhoseLossesComeInBursts` has the twelve.

**What was left.** Such a cell carries under one firing a second, and past that it serves late. Of 18 runs with slow calls and six pairs in ten hidden, five left firings unserved, eight in all.
Rough seed 7000086 has a fifth of its frames up to 5 s late, and leaves 15 of 167 unserved. Neither breaks a time bound. `JammedCellTest` has the second, which passes now.

**Cost.** In an outage each locked device sends about 20 more frames, once.

**Test.** `WideRulesTest.eightyRulesWhoseFramesCollideKeepEveryBound`, `JammedCellTest`, and `ListeningTest.aDeviceAsksInSeveralCopiesOnlyWhileItsLockNearsItsBound`.

Before reservations, four of 160 rough seeds from 7000001 failed. Seed 7000086 has hidden pairs, and a lock of 32 s. In 7000041 a read of 66 far sensors on a colliding channel never commits.
Of 330 from 7000087, 18 failed:

| check | seeds | what they are |
|---|---|---|
| `slow-recovery` | 10 | A read of 70 to 99 far sensors in a cell. In 7000162 its rounds run out of time or are turned away, as in [wide-read-never-commits](wide-read-never-commits.md). |
| `slow-recovery`, `starved`, `battery-bound` | 2, 1, 1 | One rule for 87 to 177 far actuators in a cell, whose frames collide. |
| `slow-recovery` | 2 | Power comes back to far devices, with hidden pairs. |
| `slow-recovery`, `lock-bound` | 1, 1 | Six hops, hidden pairs and slow calls. In 7000286 a sensor's lock was 29 s old when its rule's committing attempt began. |

**Four of the 31 lighter sites now miss one firing each.** They are seeds 5, 19, 21 and 25 of `JammedCellTest`. All 31 were served at `e4f6c884`, so this may be a regression.
Seed 5 first failed when leaders began to start spread, which changed only the timing. The other three were not bisected. Each is an expected failure, and none is traced.

**One such miss was then traced,** in seed 28, to which another change of timing had moved the failure. A sensor whose vote had grown stale was called 110 times in 3 s, and never sent its prepare. It is asked once it is likely to be listening,
and on a path that passes a quarter of the calls it seemed to fall asleep as fast as it was woken. That had been mended for slow calls only. A device is now asked on any radio once calls have probably woken it once. All 31 sites are served again.

## Traced frame by frame

The failing rough seeds of 0.4.0 had five causes.

| cause | seed | fix |
|---|---|---|
| A firing that was shed went to the back of its cell's queue. Rounds began with a second left, and their releases filled the channel. | 10500190 | The queue goes by the age of the match. |
| A crowd's votes met each other and the gateway's frames. | 3017, 61500054 | Reservations from 18 wanted votes on. Calls draw a lost vote again, and answers overlap while only about one is expected. |
| The sensors of `rd all` have no wake group, so all had the first turn. | 10500089 | Their turns go by their addresses. |
| Briefs that were made while the cell joined kept that jam's turns, of up to 131 ms, and took collisions for bursts. | 10500190 | Turns are at most a crossing apart, and bursts count only where nothing collides. |
| A device that had missed its brief was called for ever. The slot for an answer that it never gave kept the frame away until it slept again. | 10500193 | Such a call keeps the channel free for a frame. |

Besides, a poll that has waited a second now passes new work where frames collide, and a device whose lock is 12 s old asks in three copies. Neither was measured alone.

| far links, unless six hops | before | after |
|---|---|---|
| Round of 60 dampers, three pairs in ten hidden, 8 rounds | 3.8 to 4.6 s | 2.1 to 3.2 s |
| The same with none hidden | 2.5 to 3.9 s | 2.0 to 2.9 s |
| Extra charge of those four runs | 13.0 C | 8.3 C |
| Six hops, hidden pairs, slow calls: runs of 12 with a wait over 10 s | 6 | 1 |

The dampers were measured before the last small changes.

**Tried and dropped.**

| | result |
|---|---|
| Reservations for any burst of rooms | No better than the new order of the queue alone, and worse after a power cut. |
| More overlap of answers | Quicker with no hidden pairs, and slower with them. |
| Two copies of each reserved vote | No gain. |
| After a power cut: new work stands back for reports; quiet devices listen after a report; fewer quick reports | None brought the longest wait under 30 s. |

A first version called a device for ever if its unasked vote could not serve, since hearing it counted as success. It now gets a frame after two.

**Cost.** On a colliding channel a wide rule's devices wait up to seven turns before they answer a call. A lock that is 12 to 30 s old sends up to three times the frames, with new firmware.

**Tests.** `ShortOfAirtimeTest` and `JammedCellTest`.

## Still open

When some 130 far devices of a colliding cell boot at once, their reports drown each other: about one in ten is heard, and each repeats every 3 s. Rooms then wait 35 to 80 s, and in some runs a lock or a command overran its bound.
In one trace they sent 2,155 frames in the first seconds, and 10 were heard. [Spacing](../mended-bugs/radio/safety-call-waits-in-a-swamped-cell.md) does not help, since a device must be heard to be told: 7 runs of 8 are late with it and without. Untried: a booted device that waits to be called.
`ShortOfAirtimeTest` has the expected failure. Such a cell can also stay behind for half a minute after an outage of its coordinators, as in seed 61500014.
