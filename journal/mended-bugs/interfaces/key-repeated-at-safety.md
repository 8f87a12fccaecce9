# A key sent again at `safety` answered with its first try's hold

**Found by.** An independent test of the core, once.

**Showed.** A hold committed at `comfort`. The same key and lines at `safety` were answered `committed`, though any rule could still override the hold.

**Cause.** A key's record covers its lines, and not its priority.

**Fix.** A request whose answer has a hold below the priority that it asked for gets 409. The message says that the key has committed, and that only the hold lines should be sent anew, so nothing is done twice. A look-up still gives the outcome.

**Passed over.** Putting the priority into the record's hash. Every repeat that merely forgot its priority would be told to choose a new key.

**Not covered.** A transaction with no hold gets its first outcome at any priority. That says what it did, and if an output stayed held.

**Cost.** One pass over an answer's lines.

**Test.** `TransactionRoutesTest.aKeyThatHeldAtALowerPriorityDoesNotPassForAMoreUrgentHold`.
