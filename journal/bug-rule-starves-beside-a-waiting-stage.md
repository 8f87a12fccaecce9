# A rule starves beside a stage that waits for a person

**Open. Found by** `soak` seed 84000173 in CI, which fails `starved` at `dc1d5553`. It passed at `4a3d9194`.

**Cause.** Not traced. A `safety` stage waits for a person in this seed, and lesser puts wait with it. Since [the audit](audit-of-excuses.md) the soak's operator comes only to a run that has failed no check,
so the rule may only be waiting for that person. A regression is not ruled out.

**Test.** `OpenSeedsTest#noRuleStarvesBesideASafetyStageThatWaits` is expected to fail. It is the seed, and not yet a directed test.
