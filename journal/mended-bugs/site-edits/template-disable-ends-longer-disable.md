# A short disable of a template ended a longer one of its rule

**Found by.** A tester of the operator's commands.

**Showed.** One lab's rule was disabled for 8 h, and then its template for 3 s. After those the lab's rule fired.

**Cause.** An order for a template replaced every order for its rules, which is right only for enabling.

**Fix.** It leaves those that last longer. The fact says so itself, from cluster version 3 on, so older entries replay as they did.

**Cost.** None.

**Test.** `DisabledThroughEditsTest.aShortOrderForATemplateLeavesALongerOneForItsRuleButEnablingEndsBoth`.
