# A foreign value under a hold was erased with no alarm

**Showed.** A front end wrote to slot 12 or 13 while Rouse held slot 11. Nothing was shown, and the end of the hold wiped the value.

**Cause.** The reading of an actuator was its highest filled slot of Rouse's, so the lower ones were never compared with anything.

**Fix.** `SlotOwners` sorts the values in all of Rouse's slots into those that its own writes account for, and the rest. A foreign one is another writer of that slot's rank:
it raises `override`, refuses the commands that do not [outrank it](operator-refuses-a-higher-slot.md), and is spared by every write until it is relinquished or handed back.
What Rouse has left under a hold is stored and logged (`covered`), since a `put` under a hold leaves the older base value in its slot, and a restart or a move would otherwise take that for a stranger's.

| option | why not |
|---|---|
| Treat it like a changed Modbus register, and write nothing more | The timed hold over it would never end. With `13 12 11 8 3`, an operator's 8 would refuse `safety`. |
| Make the whole array the actuator's state | A change takes several writes, and a lost answer between them leaves a state that no command explains. |

**Wrong guess.** A hand-back at first wrote nothing to an output that showed its command, which left the covered slot filled. Seed 2337 found it.

**Limit.** BACnet has no conditional write, so a value that arrives between the gateway's last reading and its write is still lost.

**Tests.** `BacnetPlantTest.somebodyElseInASlotThatAHoldCoversRaisesAnAlarmAndOutlastsTheHold`, and the soak's `foreign-slot-is-left-alone`.
