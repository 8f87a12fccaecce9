# A long cut in the middle of a move stops a rule, and then repeats it

**Open.**

**Found by.** An independent check of [the fix for slow moves](bug-slow-move-fires-in-both-homes.md), on real processes.

**Shows.** A site's line was cut for 690 s, just as an edit moved its building to the data centres. A rule for each minute served none of nine matches, with no alarm for it at the site. Then it fired there again.
When the line returned, the new home fired for a match that the old one had served.

**Cause.** The new home starts from what the old one said before the edit was logged, and hears of no later firing.

**Why it is no limit.** The old home cannot know whether the edit is in force, but need not. It could run the rule until it installs the edit, if the new home waited for its last word. In this run the new home could commit nothing during the cut anyway, since the rule reads the old one's bag.
That needs the old home to keep the matches of rules that have left it, until they are fetched. It has not been tried.

**Test.** `MovedRuleTest#aMatchFiresOnceThoughTheCutOutlastsTheOldHomesWait`, as an expected failure.
