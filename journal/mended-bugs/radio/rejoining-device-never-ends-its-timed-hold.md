# A device that was told to join again never ended its timed hold

**Found by** a trial of 0.5.0 on real processes.

**Showed.** After `resume` the gateway died before the welcome. A valve under a hold of 65 s stayed open for 93.

**Cause.** Becoming blank dropped all holds and base values, and moved nothing.

**Fix.** A blank device keeps the holds and base values of its outputs that have a timed hold, in flash too. The welcome replaces them.

**Cost.** It needs new firmware.

**Test.** `BlankDeviceTest.aTimedHoldEndsOnTime` and `aLongHoldEndsAfterAPowerCutToo`.
