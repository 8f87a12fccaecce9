# A client trusts a revoked coordinator though it could reach another

**Found by.** An independent try at breaking the limit that [an earlier fix](bug-revocation-gaps.md) claimed, on real processes.

**Showed.** `rouse whoami` gave its token to a revoked coordinator when `--server` named only that one, and when the four next to it in the list were down. An honest one was up each time. A thief needs the coordinator's key and address.

**Cause.** The client asks only four neighbours in the list that it was given, and takes 1.5 s of silence for consent.

**Open.** No fix was coded. Asking every listed coordinator would cost dozens of handshakes for each command in a health system. Asking the rest in a second round would double the wait at a site whose line is down.

**Test.** `checks/bugs/run client-asks-too-few-witnesses`, which is expected to fail.
