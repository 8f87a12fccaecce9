# Room for owed work

**Problem.** What waits after `then`, or is left out, was charged too much on a device and nothing on the heap. So 87 waits shut `safety` out of a damper, and
200 batches of waiting puts killed a coordinator.

## On a device

`RoomClause` had two sums. One kept 768 bytes for `safety`, against holds alone. The other took every owed part for a standing lock, and kept nothing.

| option | verdict |
|---|---|
| Stop the second sum 768 bytes short | `safety` is safe, but a dead fan is owed about 55 holds where a live one takes 100. |
| Keep the room in the firmware | Devices in the field would not have it. |
| **One sum: the holds and tuples that the device will have, and its largest owed part** | Chosen (`DeviceRoom`). Parts are sent one by one. |

Events fill a pool up to the same mark as lesser work, so slots that stopped just there would have left a fire button no room. One event for each point is kept too.
A `safety` commit counts only the locks of `safety` parts, or one large lesser stage would take its room.

Not solved: lesser events can still fill a device up to that mark, and a slot's 64 tuples have no share for `safety`.

## On the heap

An owed part weighs 512 bytes, and each op 160 and its tuple's weight. Those are estimates from the fields, and were not measured. The first plan, three times the
stored size, would have let a tuple of many small fields weigh five times as much on arrival.

Charging every `then` would stop all staged rules once a client has filled the bags, those that empty them too. So 256 KiB may always be owed.

`safety` may go a quarter further (`SafetyReserve`). That was worked out as a discount on its own building's bytes, which neighbours could use up by growing to their
equal parts. Now neighbours count only for what they have beyond those. Lesser work cannot take that sum past the limit: a building grows beyond its part only while
the total is within it.

## In time

With no cap on a device's waits, their cost mattered more. `PartIndex` finds a commit's parts without a scan, and a leader reviews 64 commits at a time, `safety` ones at once.
A command to a device still looks at each part that waits on it.

The slices first followed one another through `whenThereIsTime`, and so all ran in one task: a lane is charged only when the leader's queue runs dry. The test showed it only
after it had been made to fail on the old code, which at first it had not. Each slice has a turn of its own now.
