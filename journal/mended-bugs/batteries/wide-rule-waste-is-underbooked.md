# A wide rule's waste was underbooked

**How it showed.** A rule of 96 far dampers never committed on a colliding channel, and cost them over a quarter of a day's allowance.

**Cause.** A failed try was booked as half a second of listening, but one of a crowd listens after each of many calls. The estimate of the round's time knew nothing of collisions.

**Fix.** `AwakeTime.IN_A_CROWD` books that listening, and gateways report how much slower their crowds are. The worst device of the bug's scenario spent 0.19 of a day.

`no-bag-blocked` took a run of the immediate answers to such a rule for a blocked bag. It now passes over an abort within 50 ms of a rule of 16 bags or more.

`BlockedBagsTest` shows that such an abort excuses no other, and that a wide request which has waited still counts.

**Still open.** [A new leader](new-leader-forgets-waste.md) starts with no waste on its books, and [a sensor's own votes](sensor-offers-are-not-paced.md) are not booked.

**Cost.** Such a rule is paced sooner.

**Test.** `WideRulesTest.aRuleThatNeverGathersItsVotesWastesLessThanAQuarterOfADay`.
