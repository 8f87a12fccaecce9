# A refused write kept a timed hold while the coordinators were away

**Found by.** A tester of the clients and connectors, on real processes.

**Showed.** A pump was held on for 25 s and refused a committed speed. Then the coordinator died. It still ran 25 s after the hold's end. Either fault alone was harmless.

**Cause.** While a committed part was open, every write needed a live lease. The refusal also broke the watch that lets a hold end without one.

**Fix.** Each write is judged by itself. The end of a hold needs only the watch, which now only another writer or a blind time breaks. The refused write still needs a lease.

**Cost.** None.

**Test.** `WriteLeaseTest.aHoldEndsWithoutALeaseBehindAStuckWriteWhichWaitsForOne`, and the one after it.
