# Edits did nothing after the catalog was forced

**Showed.** `apply` and `token revoke` answered that they were done, and no node took them up.

**Cause.** The forced catalog used directory and site versions again, and these are compared as numbers.

**Fix.** `CatalogEpochs.forced` starts from the newest directory of any live node and jumps above the versions that may be in use. The next `apply` goes to every shard.

**Cost.** The site's version jumps by 1,000.

**Tests.** `ForcedRecoveryTest`.
