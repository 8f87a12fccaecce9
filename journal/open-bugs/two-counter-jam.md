# Doors that count in two buildings jammed (partly open)

**How it showed.** Twelve doors added one to a counter in each of two buildings, 24 times a second. Firings ran to their deadlines, with no fault.

**Found by.** The review of 0.2.0.

**Cause.** A home binds its own counter last, so the two homes took the counters in opposite orders. Each circle lasted until the younger transaction's patience of 300 ms ran out.

**Tried.** An independent check found that short patience for a younger transaction that has its votes passes on a quick network, but not with 10 ms between coordinators. It was not built again.

**Fix.** A home whose transactions have queued for its own counter behind another shard's takes that counter in the order of the buildings' names, for ten minutes (`ContendedBags`). Only a step that shares no variable with the
others moves. Homes that never cross keep the old order, in which a slow shard cannot hold their counter.

| between coordinators | served, of 718 | median wait | aborts |
|---|---|---|---|
| 0 | all | 49 ms | none |
| 10 ms | all | 256 ms | none |
| 50 ms | 653 | 6.1 s | 606 |

**Cost.** A crossed counter is held while the other shard answers.

**Test.** `BatteryRationTest.doorsInTwoBuildingsThatCountInBothDoNotWakeTheirDevicesOverAndOver`.

The test has 10 ms between coordinators. Without the fix the bug's scenario then serves 549 of 718, while on a quick network it now only slows.

## With coordinators far apart

**Cause.** A home that took its own counter first still waited there for the transaction before to commit. So its firings went to the other building one at a time, 200 ms each, while both counters were held.
They also passed the other home's waiting branches without limit, as if they would be decided at once.

**Fix.** Such a step no longer waits for the home's earlier rounds; the round waits for them just before its decision (`Advance.goes_on`). These branches form convoys like any other home's.

The test's doors, with 50 ms between coordinators, counting the attempts begun after 5 s:

| | attempts | commits | median | the last ends, for a load that ends at 20 s |
|---|---|---|---|---|
| Before | 786 | 407 | 2.9 s | 68 s |
| With the fix | 465 | 395 | 2.0 s | 29 s |
| Tried: a door's next firing binds the counters before the last is decided | 487 | 384 | 2.6 s | 27 s |
| Tried: that, and its votes do not wait for the last to be prepared | 427 | 375 | 1.0 s | 21 s |

The last of these left one firing stuck at the head of the counter's queue for seconds, so neither was kept.

**Cost.** One more request within the home for each such round.

**Test.** `BatteryRationTest.andKeepUpAtARoundTripOfATwentiethOfASecond`. At 25 ms the median is 0.4 s and nothing aborts.

**Still open.** At 50 ms the two homes' convoys take 200 and 300 ms in turn, and a door has one firing in each turn, which is about as fast as its badges come. Some attempts run out of time.
Even the last variant took over a second for half its firings. `BatteryRationTest.doorsThatCountInTwoBuildingsKeepUpAtARoundTripOfATenthOfASecond` is the expected failure.

**At 50 ms too.** One test held that the first jam is over by 5 s at that round trip. It passed by its seed: of ten seeds of the radio, five had late firings that began after 5 s, and one at 9.8 s.
That was the same before and after buildings came to rest. The limit is now a second expected failure, over many seeds, and a test that passes holds the rest of the run from 12 s.
