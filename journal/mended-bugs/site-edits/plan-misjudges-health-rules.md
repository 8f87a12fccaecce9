# `plan` named the wrong rules on `health`

**Found by.** A tester of the operator's tools, on real processes.

**Showed.** For a renamed fan, `plan` said that the rule for its loss would fire, and the opposite one did. It left out the standby rule that marking a pump `out_of_service` set off.

**Cause.** It read `health` as it stood, and looked at no unchanged rule on it.

**Fix.** It judges by the bag as the edit leaves it: with new names, marks and mismatches, and without the devices that go. It cannot know the health of a device that comes back into service, and takes that to work.

**Cost.** It reads the bags of every rule on `health` in a building whose devices change.

**Test.** `ForecastTest.rulesOnHealthAreJudgedAsTheEditLeavesIt`.
