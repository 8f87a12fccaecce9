# A hung disk leaves a restarted controller's slots empty

**Found by.** `rouse soak --bacnet --from 2907`.

**Showed.** A controller lost its slots in a power cut, and stood at 0 for the 15 s that its gateway's disk then hung.

**Cause.** Writing the slots again waited for a record on disk, though the disk had those values already.

**Fix.** While the disk hangs and no part is open, slots that are only taken back are written without it.

**Test.** `WiredSoakTest.aControllerThatRestartsWhileTheGatewaysDiskHangsGetsItsSlotsBack`.
