# A device that had lost its commands got a released hold back

**Showed.** A `release … if able` left out a dead device. When that came back wiped or replaced, its snapshot had the hold, and the release
followed. Out of service, it kept the hold until it was put back. A BACnet controller that had lost power was written the hold's slot and then
NULL, and a Modbus pump that had restarted was written 80 and then 0.

**Cause.** A left-out command changes the log's holds only when it is delivered, which needs the device's vote. The snapshot, and a gateway's
rewrite, come before that vote.

**Fix.** `ReleasedHolds`. If what is owed ends a hold, a join takes all that is owed into the snapshot. A release alone would uncover a value that a
put has replaced, or open a damper between two holds that shut it. For wired equipment the lease withholds the point until the delivery.

The first fix covered only a release with puts. Listing the ways in which a hold can end, and a join can come, gave the rest:

| case | what happens now |
|---|---|
| A hold is owed too. It has no number until it is delivered. | The join gives it one. Its delivery then replaces it, as any owner's next hold does. |
| The owner's next hold has superseded the owed release. | That hold ends the old one too. |
| A `safety` put is owed. | It ends the lower holds in the snapshot. |
| The device was wiped in a pause. Its join looks like any after a resume. | Every join is treated alike. |
| The same, out of service. If it was not wiped it must not move, and nothing tells which. | It joins when it is back in service. |
| Another building has committed the release, and this one is only prepared. | The join waits, as it does for a prepared part. |
| The output is left at a value that meets a line of an interlock. | The hold stays, since a snapshot passes no judge. But not if the hold meets that line too, and so protects nothing. |

Passed over: delivering before the join, with the request to join for a vote. The join would then wait on a delivery that an interlock, an
operator's mark or a fault in the log can put off for good.

A snapshot is as of its join's entry in the log. A release that commits while the welcome is on its way follows it, like any later command.

## A reset brought back what a safety put had ended

This needed no wipe. A left-out `safety` put ends the lower holds only when it is delivered. If a reset took its place first, a `manual` hold stood for good,
and so did one whose owed release had been superseded by a hold that the put then superseded.

| option | why, or why not |
|---|---|
| Deliver the `safety` put all the same. | The output would move to a value that was reset long ago. |
| Owe a release for each hold. | A part has one priority, and a commit has one left-out part for each device and stage. |
| Let whichever put arrives bring the releases. | A lesser transaction would end holds above its priority, which no client or check expects. |
| **Mark the holds `to_be_released` at the commit.** | Chosen. The shard releases such holds already, through the judge, and backups keep the mark. It waits until nothing is owed to the output. |

## Tests

`ReleasedHoldsTest` has each row. It also gives random commands to a dead device and to a live twin, and compares their holds and positions after the
return, with or without a wipe. Of 60 seeds 2 failed before the second fix, and none of 300 after it. `WiredInterlockTest` has the pump.
The check `priority-array` now reports a snapshot that has a released hold.
