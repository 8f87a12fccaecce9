# A rule that an edit moves can fire in both homes

**Found by.** Reading [the fix for moved rules](moving-a-building-fires-a-rule-again.md), and then a directed test.

**Showed.** The line to the old home was cut just after it had handed over the rule's match. A match that fell due 15 s later committed there and in the new home.

**Cause.** The old home stops the rule for 10 s, and only in its leader's memory. The new home starts without waiting for it to install the edit.

**Fix.** The old home logs the stop before it hands anything over, and asks the catalog each second whether the edit was lost. Having the new home wait for the old one's word was passed over: it has the same doubt, and needs the old home to keep matches of rules that it no longer runs.

**What this design cannot do.** In one run the old home's answer is lost as its line goes down, and the edit is refused. In another the answer arrives first, and the edit is in force. The old home hears the same in both, and must fire only in the first.
So it waits, for 10 s with a `safety` rule and ten minutes with any other. Then it fires, and marks each firing `may_be_repeat`, also in words, which are all that `rouse history` prints.
An independent check did not accept that as a limit, so [it is an open bug](../matches-and-time/long-cut-repeats-a-moved-rule.md).

**Cost.** `RenameNotice.leaving`, in cluster version 5, and one more log entry for each building that loses a rule.

**Tests.** In `MovedRuleTest`, `aMatchThatFallsDueWhileTheOldHomeIsCutOffInTheMiddleOfTheEditFiresOnce`, `aMatchFiresOnceWhicheverCoordinatorDiesInTheMiddleOfTheEdit` and `aSafetyRuleThatMayHaveMovedFiresAndSaysSo`.
