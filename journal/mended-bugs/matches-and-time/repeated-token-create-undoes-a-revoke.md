# A repeated `token create` brought back a revoked token

**Found by.** An independent try at breaking [the fix for repeated orders](../backups-and-recovery/retried-order-undoes-a-later-one.md), on real processes.

**Showed.** The answer to `token create` was lost, and another admin revoked the token. The client's next try made it again, with a new secret.

**Cause.** An order's id covers its content. That held the hash of the secret, which each try draws afresh.

**Fix.** The id leaves the hash out. The catalog then knows the repeat, and sees that its secret is not the one on record. It refuses, and says whether the token is still there to be revoked.

**Passed over.** Deriving the secret from the order's key, which is short and no secret. Replacing the first secret with the repeat's, since a late copy would then void a secret that its client has been given.

**Cost.** None. Before cluster version 5 a repeat runs as it did, because a catalog's leader of 0.4.0 would hand out the void secret as good.

**Test.** `RepeatedOrderTest.aRepeatedCreationOfATokenGivesNoSecondSecretAndLeavesALaterRevocationStanding`.
