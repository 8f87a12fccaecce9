# A moment's silence kept a wired hold on while the coordinators were down

**Found by.** A trial of timed holds through power cuts, on real processes.

**Showed.** A Modbus pump was held on for 35 s, and the coordinators went down. The drive did not answer for 6 s, and then answered as before. The end of the hold was never written.

**Cause.** Without a lease a hold ends only if the registers have been watched ever since one. Any blind time began the watch anew, which only another lease could mend.

**Fix.** The watch is broken by another writer's value, or by a gateway that has not polled for longer than a lease. A silence alone does not break it. Another gateway that left the same value is just as invisible to an unbroken watch, so the old rule protected in one case only: a gateway that was cut off from everything, whose equipment was moved meanwhile, and whose network returns. So after a silence longer than a lease the end waits one more lease, in which the roster can take the equipment away.

**Cost.** Such an end is up to 10 s late while no coordinator answers. A gateway that gets back its equipment and not its coordinators can end a hold that the new gateway has renewed with the same value, as one that never lost the equipment always could.

**Tests.** `WriteLeaseTest.aHoldEndsOnTimeWithoutALeaseThoughItsDriveWasSilentForAWhile`, and three beside it. They replace `theEndOfAHoldWaitsIfItsRegisterWentUnwatched`, which demanded the bug.
