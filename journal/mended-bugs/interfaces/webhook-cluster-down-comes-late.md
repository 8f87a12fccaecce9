# `cluster-down` came 3 s later for each silent coordinator

**Found by.** A tester of the clients and connectors, on real processes.

**Showed.** With five coordinators frozen it came after 16 s, where the manual says 5.

**Cause.** The client gave each 3 s in turn, and looked at its patience only after a whole round.

**Fix.** Once one has been silent, a question about the status or a list goes to all the others at once. So it takes two tries of 3 s, however many there are.

Weighed and not built: giving up at 5 s whatever is left. Two frozen coordinators of five would raise a false alarm.

**Cost.** A few more requests while a coordinator is silent.

**Test.** `ClientFailoverTest.afterOneSilentCoordinatorTheOthersAreAskedForTheStatusAllAtOnce`.
