# One unlucky round shut out a safety rule for 30 s

**Found by.** Rough seed 3017, when timing moved. A smoke rule for 125 far dampers on a colliding channel waited 39 s.

**Cause.** Its votes take 3.2 to 4.3 s in seven other seeds, and here just over the 5 s of its deadline. The estimate says that they do not fit, so [its like were turned away](../../open-bugs/wide-read-never-commits.md) for 30 s.

**Fix.** After a first such failure, `safety` is turned away for 12 s. The rule now waits 25 s.

| tried | result |
|---|---|
| 8 s, as for a round that nearly fits | Worse. A quarter of the dampers had missed their releases, and their locks took up to 15 s to end. Every later round failed, and the rule then waited with `budget`. |
| Lesser rounds wait while such a round is under way | The first round still failed. The longest wait of two other seeds went from 5 s to 9 and 10. Not kept. |

**What is left.** Such a rule is at the edge of its cell, and two bad rounds in a row still make it late. Quicker releases would allow a sooner retry.

**Test.** `CrowdedCellTest.safetyThatHasRunOutOfTimeOnceIsSoonTriedAgain`, and the seed in `WideRulesTest`.
