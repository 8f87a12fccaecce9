# A new leader started a pump after an exempt command that it had not heard of

**Found by** reading the fix for [a start that outruns an exempt rule](../holds-and-stages/promised-start-outruns-an-exempt-rule.md), and shown in a directed test.

**Shows.** The exempt rule and the start both run in another building than the interlock. The exempt command is given, and the leader fails. The next leader hears of the start's commit first, and gives it too, against the shut valve.

**Cause.** The exempt command went to its device before the building's own log had its commit, and with it the mark `overtaken`. The next leader had neither.

**Fix.** A branch that needed its exemption waits for its own log, as an exposed one does. That costs it one append, as it would in its own building. No other branch waits longer.

**Test.** `ExposedPromiseTest#noStartFollowsAnExemptCommandThatOnlyTheLastLeaderKnewOf`.
