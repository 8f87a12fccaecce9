# A name used again after a `none` crashed every leader

**Showed.** A rule with `?n` in a `none` of `when`, and a new `?n` in `do`, evaluated it before it was bound.

**Cause.** Several places each took one name for one variable. A line that was bound out of order, or with a match's values given, could also find its own variable bound, and so deny too little.

**Fix.** `Variables` alone knows how far a variable reaches, and gives each a name of its own when a rule is installed or a client's lines are read. A rule's text, and so its identity, stay as they were.

**Cost.** A message that quotes such a line shows the new name, such as `?n_1`.

**Test.** `LanguageTest.aVariableOfANoneEndsWithItsLine`. `RandomLinesTest` plays random lines against a plain interpreter.
