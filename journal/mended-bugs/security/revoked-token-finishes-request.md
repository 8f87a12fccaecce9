# A revoked token still changed things

**Showed.** After `revoke` had answered, the token committed through a request whose body came late, through a node with an old directory, and on the far side of a partition. It also made itself a new admin token.

**Cause.** The token was checked once, when the headers came, against the copy of the node that took the request.

**Fix.** A request carries a warrant: the start of the token's hash, and a directory version that had it. The catalog's leader checks it just before it logs a change, and a shard's against a roll of tokens in its own log. `revoke` has every shard log the new roll and abort the token's undecided transactions. It names those that have not within 5 s, and fails.

The partition's script expects `revoke` to succeed while some buildings are out of reach. No fix can give that, unless those buildings stop serving good tokens whenever they lose the catalog. So it now stops at that step: `revoke` exits with 1, and names the buildings.

**Cost.** A revocation needs every shard to succeed, and every coordinator until cluster version 3. One log entry in each shard for each revocation.

**Tests.** `RevocationTest`, and `AnswersOnABadDayTest` for the message.
