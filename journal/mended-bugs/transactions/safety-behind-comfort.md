# Comfort commands held up smoke control

**How it showed.** Commands at `comfort` used up a damper's ration. A smoke rule whose first attempt then failed waited up to six minutes.

**Cause.** Only one attempt after a quiet minute was exempt, and its repeats queued behind what others had spent.

**Fix.** An urgent match that comes after a quiet minute is owed its commit, so its repeats are exempt too. Urgent rules are slowed only by urgent firings, and the level from 2.6 to 2.7 days is kept
for them. In the bug's script the rule commits as its fan returns.

**Cost.** Urgent work can take a device 0.1 of a day further, which is inside the three days of the table.

**Test.** `BatteryRationTest.comfortCommandsCannotUseUpWhatASafetyRuleNeeds`, and `DeviceBudgetTest.aSafetyRuleIsSlowedOnlyByItsOwnFirings`.
