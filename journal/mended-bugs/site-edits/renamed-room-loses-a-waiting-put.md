# Renaming a room lost a put that waited for its bag

**Found by.** An independent test of [the fix for renamed rooms](renamed-rule-fires-again.md), on real processes.

**Showed.** A commit was to return a room's token after `then`. The room was renamed meanwhile, with no flag. The part became `superseded`, and the token was gone.
A directed test showed a second loss: an order in a renamed bag was never served, if a `safety` put had superseded an older one there.

**Cause.** Only the bag's tuples went to its heir. Waiting stages kept the old name. The tuples got new ids, so all seemed as old as the superseded one.

**Fix.** Waiting stages follow a store bag as they follow a device, and its tuples keep their ids.
A put that is still on its way from another site stays under the old name, with the alarm `kept`.

**Tests.** The case `renamed-room-loses-a-waiting-put`. In `SuccessionTest`, `aPutThatWaitsAfterThenFollowsItsBagToTheRoomsNewName` and `anOrderThatIsNewerThanASafetyPutIsStillServedAfterItsRoomIsRenamed`.
