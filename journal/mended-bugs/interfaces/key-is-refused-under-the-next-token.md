# A key was refused under the next token

**Found by.** An independent test of the clients, on real processes.

**Showed.** A committed transaction with a `hold` line was sent again, with the same key and lines, after its token had expired. The answer was 409, "choose a new one". A client that did so gave a dose twice.

**Cause.** The hash that tells a repeat from other lines also covered the token's owner.

**Fix.** A request is a repeat if its lines give the stored hash under the first sender's owner, which follows from the token's name in the outcome. The holds stay the first sender's.

Hashing the lines alone was passed over. Answers of 0.4.0, in logs and backups, would still need this comparison, and a leader of 0.4.0 would refuse the new hashes during an upgrade.

**Cost.** Up to three more hashes for a repeated key. No format changes. A leader of 0.4.0 still refuses.

**Test.** `KeyUnderAnotherTokenTest`.
