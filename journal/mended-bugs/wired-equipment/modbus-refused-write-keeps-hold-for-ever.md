# A refused write kept a timed hold in force for ever

**Found by.** A tester of the clients and connectors, on real processes.

**Showed.** A pump was held on for 10 s, and then sent a speed, which it refuses while it runs. After 60 s it still ran, and nothing was listed as held.

**Cause.** No hold was timed while any part awaited its writes, and a hold's end would have queued behind the refused write.

**Fix.** Each hold waits only for its own part, and not even for that once its register has it and another write is refused. Its end passes a refused write. That mark is on the gateway's disk.
It does not pass if it uncovers a value of a part that is waiting, since that would write the part's lines out of order.

**Cost.** One more sync at the end of a hold, and one field in the gateway's file.

**Test.** `CommittedWritesTest.aHoldEndsOnTimeBehindAWriteThatTheDriveRefuses`, `aHoldEndsAlthoughTheRestOfItsOwnPartIsRefused` and `theEndOfAHoldDoesNotUncoverALaterLineOfAPartThatIsRefused`.
