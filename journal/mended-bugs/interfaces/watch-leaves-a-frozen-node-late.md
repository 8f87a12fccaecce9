# A stream took 10 s to leave a frozen coordinator

**Found by.** A tester of the clients and connectors, on real processes.

**Showed.** Over TLS, `rouse watch` and the bridge's outcomes stood still for 10 s, six times in six, though the client waits only 5 s for a word.

**Cause.** After the silence it tried the same coordinator first, whose kernel still takes connections, and waited 5 s more.

**Tried.** Closing the old connection in the background, on the guess that TLS waited there. It still took 10.1 s.

**Fix.** After a silence the next coordinator comes first.

**Cost.** None.

**Test.** `ClientFailoverTest.aStreamOverTlsLeavesAFrozenNodeAfterOneSilenceNotTwo`.
