# A rule starves beside a stage that waits for a person

**Open. Found by** `soak` seed 84000173 in CI, which fails `starved` at `dc1d5553`. It passed at `4a3d9194`.

**Cause.** Not traced. A `safety` stage waits for a person in this seed, and lesser puts wait with it. Since [the audit](audit-of-excuses.md) the soak's operator comes only to a run that has failed no check,
so the rule may only be waiting for that person. A regression is not ruled out.

**Test.** `OpenSeedsTest#noRuleStarvesBesideASafetyStageThatWaits` is expected to fail. It is the seed, and not yet a directed test.

**A later trace** shows that the waiting stage is not the cause. The stages have all committed by 79 s, yet the rule fails every attempt until 184 s. In its last it gives way to an older transaction, which was not identified, and its breaker then holds it back until its deadline.
