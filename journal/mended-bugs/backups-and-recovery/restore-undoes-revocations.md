# A restore let revoked credentials back in

**Showed.** After a lost cluster was restored, a revoked gateway served its cell, and the revoked first token was an admin again.

**Cause.** A backup had no standings of certificates, and an empty cluster starts with the first token.

**Fix.** A backup holds the standings, and whether the first token is revoked. A restore revokes them again before anything else. It cannot revoke the token that it is run with and then go on, so it refuses that one before it changes anything, and says to make another. The bug's script restores with the revoked token, and so stops at this refusal; with a second token it passes.

**Cost.** One more step in such a restore. What was revoked after the backup must be revoked again.

**Tests.** `RevocationTest.aRestoreRevokesTheFirstTokenAndTheCertificatesAgain`.
