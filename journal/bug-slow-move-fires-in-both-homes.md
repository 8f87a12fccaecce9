# A rule that an edit moves can fire in both homes

**Found by.** Reading [the fix for moved rules](bug-moving-a-building-fires-a-rule-again.md), and then a directed test.

**Showed.** The line to the old home was cut just after it had handed over the rule's match. A match that fell due 15 s later committed there and in the new home.

**Cause.** The old home stops the rule for 10 s, and only in its leader's memory. The new home starts without waiting for it to install the edit.

**Fix.** None yet. A cut-off home cannot tell a lost edit from a logged one, so stopping for good could silence a `safety` rule. The new home should wait for the old one's word that it has installed the edit, and take the match from that.

**Cost.** None.

**Tests.** `MovedRuleTest#aMatchThatFallsDueWhileTheOldHomeIsCutOffInTheMiddleOfTheEditFiresOnce`, which is expected to fail.
