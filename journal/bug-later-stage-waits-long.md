# A later stage waited long after the earlier ones were applied (open)

**Found by.** A sweep of the seeded simulation.

**Showed.** In seed 9105300 a hold after `then`, of a commit in two buildings, came later than `then-order` allows. The seed fails at 24821e2e too.

**Not traced, and no fix tried,** for lack of time. All of its faults had ended before the commit.

**Test.** `FailingSeedsTest.aLaterStageFollowsPromptly` is the expected failure.
