# A request that waited for a handover undid a `safety` put

**Found by** the tester of the fixes to a leader's queues, by reading and then on real processes. 0.4.0 has it too.

**Showed.** A leader was told to stop. A client asked to open the gas, and over a second later a `safety` rule shut it. The leader's successor stalled for a second. The request then committed, and the gas opened.

**Cause.** A leader that is about to hand over keeps new requests waiting for up to 3 s. If it still led after that, it started them as if they had just come. The wait for a key to be looked up on disk was left out of a request's age too.

**Fix.** `Submissions` adds all the time since a request's arrival to its age. The request aborts, and names the `safety` command.

**Cost.** None known. No format changes.

**Tests.** `SafetyFirstTest.aRequestThatWaitedForAHandoverCannotUndoASafetyRuleThatFiredMeanwhile` and `checks/bugs/run 'handover-makes-a-request-newer*'`. Both failed before, the case in the variant that stalls the successor.
