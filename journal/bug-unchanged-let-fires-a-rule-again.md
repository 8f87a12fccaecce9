# A `let` whose value had not changed fired its rule again

**Found by.** An independent test of the rules, on real processes.

**Showed.** With `let ?hot = ?temp > 25`, a rule whose `do` used only `?hot` committed at 20.1, 20.2 and 20.3, and overwrote a person's command.

**Cause.** A `let` is written out where its name stands, so the trigger saw `do` use `?temp`.

**Fix.** `UsedValues` compares what the actions take from the match: each whole expression, and the truth of each `if`, that the match alone decides. The mark still holds the readings, so no format changes. Rules that only watch use it too.

**Passed over.** Keeping the `let` in the compiled rule. A rule is known by that text, so each such rule would have fired again at the upgrade.

**Cost.** An expression that is written in place counts the same way. So `do; if ?t > 25; ...` no longer repeats its commands at each reading.

**Test.** `UnchangedValueTest`.
