# A late join of an earlier life shut a device out

**Found by.** A sweep of the seeded simulation.

**Showed.** In seed 9102088 two edits, within 5 s, changed one device's points, and it was wiped and installed again for each. All six probes in the next two minutes aborted with `nok`.

**Cause.** After the first wipe the device's gateway challenged it, and was then cut off. The device joined through the backup, was wiped again, and joined once more. Then the cell went back to the first gateway,
which still had its token: it forgot one only when it had passed on the welcome itself. A copy of the first life's answer arrived 3.4 s late, and so counted as a join. The shard took its nameplate, with the old points,
and refused every transaction without asking the device. With equal points the same frame would have made the device join again for nothing.

**Fix.** A gateway forgets its challenge when a roster gives the device another incarnation.

**Cost.** A device whose incarnation changes in the middle of its handshake is challenged once more.

**Tests.** `JoinHandshakeTest.aLateJoinOfAnEarlierLifeDoesNotCountOnceTheDeviceHasJoinedThroughTheBackup`, which fails without the fix. `FailingSeedsTest` keeps the seed.
