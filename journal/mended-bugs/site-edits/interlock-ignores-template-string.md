# An interlock with a template's variable in a string forbade nothing

**Found by.** An independent test of the rule language.

**Showed.** With `h/washer ("target", "{lab}")` in an interlock, both outputs reached the forbidden state, and `check` found no mistake.

**Cause.** Rules, interlocks, aggregates and labels each filled in the variables themselves, and each knew of other fields. [The earlier fix](template-name-in-string.md) had mended only the lines of rules.

**Fix.** `TemplateTurn` writes a whole template out before anything else reads it, and no later step is given the variables. That also fills the tests of `where`, a label's `default`, points' names and units. Adding a call at each missing place was passed over, since that is how the bug came back.

A filled string can show a mistake in a site that 0.4.0 accepted. A stored site still opens: initial values that break an interlock are a warning there, and if a filled `where` leaves no device, its tests are read as 0.4.0 read them.

**Cost.** Such rules and interlocks change at the next `apply`, rollback or restore. An aggregate whose test has a variable gets a bag for each zone.

**Tests.** `TemplateExpansionTest` compares 200 random templates with their text written out.
