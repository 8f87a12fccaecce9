# A template's name stayed unfilled in a string

**Found by.** A trial of the rule language.

**Showed.** `set h/temps ("{z}", ?t)` in a template over three zones wrote one tuple, named `{z}`, three times. Each alarm read "too warm in {z}".

**Cause.** Variables were filled only into the names of bags, and into the device of a `health` line.

**Fix.** They are filled into every string of a template: patterns, `put`, `if`, `alarm` and a bag's `holds`. That replaces the special case for `health`. A warning alone would have left no way to write the rule.
Other braces stay text, so there is no escape to learn, and a name in braces that is no variable gets a warning. A string that grows past its limit is a mistake, since a shard could not read the rule back.

**Cost.** Such a rule has a new text at the next `apply`, rollback or restore, and fires if it matches.

**Tests.** `TemplateStringsTest`.
