# Three checks failed on legal histories of failing plant

| Seed | Check | What happened | Now accepted | Still refused |
|---|---|---|---|---|
| `--plant` 113901048 | `true-absence` | A stage had a timed hold and a `put` on one damper. A newer command superseded the hold. Then an operator said `--leave-out`, and the `put` was left out. | Under that order, a timed hold does not count if the stage has an earlier `superseded` record on the device, and none of its follow-ups has such a hold. | No order; a later record; a record on another device; a timed hold that is left out. |
| 131904964 | `no-early-events` | Rules that an edit had added kept trying to take the early events. The manual then wants no record. | An event that fits an added rule's `get`, if that rule made an attempt while it waited. | A rule with another pattern; one that tried only before; one that only discarded. |
| `--plant` 413700747 | `proofs` | A left-out damper never heard of its number. It voted under it 13 s later, at a call for another transaction, and that had it 3 ms after. | Such a lock counts from when it was taken, if the other had begun by then and the lock went straight to it. | The other began later; the lock was not handed on; it outlasted the same limit. |

**Passed over.** Letting `isOnlyTaker` know the added rules would switch the count off for a whole run once any edit names the device.
Counting every left-out device's lock from when it was taken [was tried, and was weaker](../../runs/changed-tests-before-0.5.0.md#a-second-reading): it passed a shard that asks the device during the wait. That is now refused, unless another transaction was calling the device anyway.

`proofs` would still fail falsely if such a vote were drawn by a probe of health alone. No seed has shown that.

**Tests.** The newest cases of `FailingPlantChecksTest`, `EarlyEventChecksTest` and `WaitsForProofsTest` are the last two columns.
