# A long cut in the middle of a move stopped a rule, and then repeated it

**Found by.** An independent check of [the fix for slow moves](../site-edits/slow-move-fires-in-both-homes.md), on real processes.

**Showed.** A site's line was cut for 690 s, just as an edit moved its building to the data centres. A rule for each minute served none of nine matches, with no alarm for it at the site. Then it fired there again.
When the line returned, the new home fired for a match that the old one had served.

**Cause.** After ten minutes the old home guessed that the edit was lost. The new home hears of no firing after the handover.

**Fix.** The ten minutes are gone. A rule below `safety` stays stopped until its old home hears the edit's fate. While it is due, it is shown like any rule that cannot commit.

A `safety` rule cannot wait. The old home hears the same whether the edit was refused or is in force, and must fire in the first run. So it fires after 10 s, with `may_be_repeat`.
The new home cannot know of that, so its first firing is marked too (`StateImage.arrived_rules`, cluster version 6).

**Passed over.** The new home could wait for the old one's last word. A `safety` rule would then stand still in the new home for as long as the cut lasts, or have the same doubt.

**Cost.** One needless mark for each `safety` rule that moves with no cut.

**Tests.** In `MovedRuleTest`, for long-cut-repeats-a-moved-rule: `aMatchFiresOnceThroughALongCut`, which was an expected failure, and `aSafetyRuleThatFiresInBothHomesMarksBothFirings`.
