# A fan that a hold had stopped still got its proof

**Found by** a trial of 0.5.0 on real processes.

**Showed.** Smoke held the fan at 0 during the wait for airflow. The switch closed as the wheel coasted, and the dampers opened.

**Cause.** Only a command in the same place ended a wait: the base value, or one owner's hold.

**Fix.** `WatchedOutputs` compares the committed value of each output above the proof before and after every other commit. See [the decision](../../decisions/holds-and-stages/stages-in-their-turn.md).

**Cost.** A commit on a device with waiting proofs looks at each of them.

**Tests.** `StageInItsTurnTest#aProofIsOvertakenWhenItsFanGetsAnotherValue`, `#aLeftOutHoldOvertakesAProof`, `#theReleaseOfAHoldThatKeptTheFanRunningOvertakesAProof`.
