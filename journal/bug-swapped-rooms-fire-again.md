# Rooms that swap names fire their rules again

**Found by** reading, and shown on real processes by an independent test of the operator's tools. The bug is open.

**Shows.** Two rooms swap names. Each has a store bag, and a rule that has fired for a lasting match. Both rules fire again.

**Cause.** `RenamedRooms` moves a store bag with its room only if the old name goes and the new one is free. So the bags stay with their names, and each rule joins its sensor to another bag than before.

**Fix.** None yet. The shard would have to swap the bags' tuples. Rename through a third name, in separate edits.

**Test.** The case of this name is expected to fail.

**An attempt.** Letting `RenamedRooms` permute bags passed the case. It was dropped: correcting two mixed-up hardware ids is the identical edit, and by reasoning would then swap the rooms' setpoints and queues.
