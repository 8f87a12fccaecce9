# A Brick import left laboratories and offices out of `rooms`

**Found by** an independent test of the operator's tools, on real processes.

**Showed.** A zone had a `Room`, a `Laboratory` and an `Office`. Its box's label `rooms` had only the first, and no note said so.

**Cause.** Only classes with "Room" in their names counted.

**Fix.** The usual other kinds of room and common space count too.

**Not covered.** They are known by name, so a model's own kinds of room are still left out.

**Test.** `BrickRoomsTest`.
