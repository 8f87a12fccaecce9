# A damper that had never joined vetoed a rule that said `if able`

**Found by** a trial of 0.5.0 on real processes.

**Showed.** An edit added a damper that had no power yet. In smoke no damper closed, and the air handler ran on.

**Cause.** A device that has never joined cannot be probed, so nothing found it silent for 12 minutes.

**Fix.** When a command could go ahead without such a device, the leader waits 3 s for its request to join, and then calls it silent.

Not chosen: counting it as absent at once. Every command in the first seconds of a new site would then be left out, with an alarm.

**Cost.** A unit that is still waiting for its turn to join shows `silent` until it does, if such a command needs it meanwhile.

**Test.** `IfAbleTest.aDeviceThatHasNeverJoinedIsLeftOutAndIsGivenItsCommandWhenItDoes`.
