# A drive that was briefly busy kept a timed hold until the coordinators returned

**Found by.** A tester of the clients and connectors. No release had it.

**Showed.** With the coordinators down, a pump answered the write that ended its hold of 15 s with "busy" for 0.7 s. It still ran after 40 s.

**Cause.** Any refused write broke the watch that lets a hold end without a lease, so the write was not tried again.

**Fix.** A refusal leaves the watch whole if only ends of holds are owed. The registers are still read, so another writer still shows.
Other refused writes need a lease as before, or a gateway that has lost its equipment could try them for ever.

**Cost.** None.

**Test.** `WriteLeaseTest.theEndOfAHoldThatWasRefusedIsTriedAgainWithoutALease`.
