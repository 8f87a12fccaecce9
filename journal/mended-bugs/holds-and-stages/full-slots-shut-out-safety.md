# Full slots shut `safety` out of a device

**Found by** a trial of 0.5.0 on real processes.

**Showed.** With 262 badges enrolled at `comfort`, the fire rule could never unlock the door.

**Cause.** The room for `safety` was kept only against holds.

**Fix.** Slots, texts and the events that wait count too, and room is kept for one event at each point. A 65th tuple in a slot is refused at once. See [the decision](../../decisions/holds-and-stages/room-for-owed-work.md).

**Cost.** A device takes about a fifth fewer tuples below `safety`. One that is fuller already stays so until tuples are taken out.

**Tests.** `DeviceRoomTest#slotsLeaveRoomForASafetyCommandAndAnEvent`, `#aFullSlotRefusesAPutAtOnce`.
