# A token could not be revoked by the spelling that made it

**Found by.** A tester of the clients and connectors, on real processes.

**Showed.** A token was made with `u` and a combining accent in its name. `rouse token revoke` with the same bytes said that no token has that name, and suggested one that looked the same.

**Cause.** A name in a request's body is composed, and one in its path was not.

**Fix.** The name is composed, unless a token has it exactly as typed.

**Cost.** None.

**Test.** `AccessTest.aTokenIsRevokedByTheSpellingThatMadeIt`.
