# A stage went on after a commit had countered the one before it

**Found by** `soak` seed 85002150, through `whole-stages`. No release has the rule that it broke.

**Showed.** A fan's start was waiting after `then`. A `safety` commit put the same speed, and in a later line another. The damper's stage went ahead as if the fan had been started.
With the two lines the other way round, the stage waited for a person in vain.

**Cause.** The waiting command was compared with the first write to its place, and was gone by the second.

**Fix.** It is compared with the commit's last write there. The check `then-order` had the same mistake. It costs nothing.

**Test.** `WholeStageTest#aStageGoesByTheLastOfTheSupersedingCommitsCommands`.
