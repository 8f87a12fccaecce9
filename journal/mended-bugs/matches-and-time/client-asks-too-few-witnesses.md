# A client trusts a revoked coordinator though it could reach another

**Found by.** An independent try at breaking the limit that [an earlier fix](../security/revocation-gaps.md) claimed, on real processes.

**Showed.** `rouse whoami` gave its token to a revoked coordinator when `--server` named only that one, and when the four next to it in the list were down. An honest one was up each time. A thief needs the coordinator's key and address.

**Cause.** The client asked only four neighbours in the list that it was given, and took 1.5 s of silence for consent.

**Fix.** If none of the four has answered after 0.5 s, it asks all the rest. Asking all at once would cost dozens of handshakes for each command in a health system.
A client that is given one address, and a browser, have nobody to ask.

**Cost.** Where no other coordinator can be reached and the list has over five, a handshake waits 2 s in place of 1.5.

**Test.** `checks/bugs/run client-asks-too-few-witnesses`.
