# A waiting command that gave way showed applied

**Showed.** A command after `then` was replaced by a later commit, as `AppliedTest` now does.

**Cause.** `applied` meant no more than that nothing was owed.

**Fix.** The shard remembers such parts (`UnappliedParts`), and answers `superseded`.

**Cost.** It remembers them for its last 20,000 commits that had one.

**Tests.** `AppliedTest`.
