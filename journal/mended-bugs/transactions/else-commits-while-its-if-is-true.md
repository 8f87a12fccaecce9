# `else` committed although its `if` had become true

**Found by.** A tester of the commit protocol.

**How it showed.** A rule found no free room, and its `else` refused a badge on a sign. While the sign voted, a client saw that nobody had been refused, and added a free room. The `else` then committed, in 19 of 20 races.

**Cause.** That no choice makes the `if` true was found in a trial, which holds nothing. The `else` held only one choice that makes it false.

**Fix and cost.** Those of [the join that passed over an older tuple](join-passes-over-an-older-tuple.md). The trial's rounds are played again as the `else` binds its last lines, and their dead ends are held until its commit.

**Test.** `PassedChoicesTest.elseCommitsOnlyWhileNoChoiceMakesItsIfTrue`, and `RacingJoinsTest`.
