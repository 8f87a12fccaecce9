# `rouse alarms` exited with 0 while a building was down

**Found by** an independent test of the commands' exit codes.

**How it showed.** With a building leaderless, the list had a `leaderless` alarm and none of that building's own. The command exited with 0, where every other list exits with 1.

**Cause.** It never looked at whether the list was whole.

**Fix.** It exits as `rouse status` does. After an acknowledgement or a shelving it still exits with 0, since 1 there says that a change failed.

**Cost.** A script that stops at a failing command now stops here too.

**Test.** `AnswersOnABadDayTest.aBuildingWithoutALeaderMakesTheListingFail`.
