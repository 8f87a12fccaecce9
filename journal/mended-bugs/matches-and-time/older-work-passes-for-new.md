# A match that lost its token unseen could still undo a safety put

**Found** by reading, by the author of [an earlier fix](../holds-and-stages/late-reading-and-returned-token.md). The simulation then opened the gas in both cases that it had left out.

**Cause.** A match that only a late reading shows was recalled only if every line had been met since, which an alternative need not be. And an outage of all coordinators made the rule forget that the token had been there.

**Fix.** The lines are judged together, as `when` judges them. A reading that is dated before the end of an outage begins the rule's wait, since the token may have been there.

**Cost.** If that token really first came after the `safety` put, the match is superseded all the same, with a record. No format changes.

**Tests.** The two tests `OlderThanSafetyTest#aTokenThatReturnsBeside...`, whose four cases failed before.

A request that is sent again has [an entry of its own](resent-request-passes-for-new.md).
