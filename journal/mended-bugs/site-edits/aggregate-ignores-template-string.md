# A count with a template's variable in a string was always 0

**Found by.** An independent test of the rule language.

**Showed.** `count of h/tag-* ("at", "{lab}")` stayed 0, so an occupied lab was not ventilated.

**Cause.** The aggregate's test was not filled in. Its bag is named after that text, so all labs also shared one bag.

**Fix.** [One pass writes templates out](interlock-ignores-template-string.md). The bags of other aggregates keep their names.

**Cost.** Such a rule changes at the next `apply`.

**Tests.** `TemplateExpansionTest`.
