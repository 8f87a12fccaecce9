# A disabled template that was renamed did not cover its new rules

**Found by.** An independent test of edits to a running site.

**Showed.** A lab that was added with or after the rename moved its plant.

**Cause.** The template's order was carried as one order for each rule that it had.

**Fix.** A template that has taken over another's rules and no others, by [one map of what rules become](../../decisions/site-edits/succession-of-rules.md), gets the order under its own name. The order for the old name ends.

**Cost.** An order for the template is refused while that edit is being installed.

**Tests.** `SuccessionTest#aRenamedTemplateStaysDisabledForTheRulesThatItGains`.
