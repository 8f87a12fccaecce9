# A `let` whose value had not changed fired its rule again

**Found by.** An independent test of the rules, on real processes.

**Showed.** With `let ?hot = ?temp > 25`, a rule whose `do` used only `?hot` committed at 20.1, 20.2 and 20.3, and overwrote a person's command.

**Cause.** A `let` is written out where its name stands, so the trigger saw `do` use `?temp`.

**Fix.** A plan lists the rules that have a `let`. For those, `UsedValues` compares each whole expression, and the truth of each `if`, that the match alone decides. The mark still holds the readings. Rules that only watch use it too.

The first version did this for every rule, and needed no list. `no-match-forgotten` caught it in `soak`: `put fan (min(abs(?x), 2))` names the reading, and is promised a firing for each.

**Passed over.** Keeping the `let` in the compiled rule. A rule is known by that text, so each such rule would have fired again at the upgrade.

**Cost.** A new field of cluster version 5, so an upgraded site gets the fix at its next `apply`. In a rule with a `let`, an expression that is written in place counts by its value too.

**Test.** `UnchangedValueTest`, and `SequenceEditsTest.aReadingFiresARuleAgainIfItsActionsNameItAndNotIfTheyNameAnUnchangedLet`.
