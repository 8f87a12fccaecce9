# A `let` whose value had not changed fired its rule again

**Found by.** An independent test of the rules, on real processes.

**Showed.** With `let ?hot = ?temp > 25`, a rule whose `do` used only `?hot` committed at 20.1, 20.2 and 20.3, and overwrote a person's command.

**Cause.** A `let` is written out where its name stands, so the trigger saw `do` use `?temp`.

**Fix.** A plan lists the variables that a rule's actions reach only through a `let`. When only those have changed, `UsedValues` compares what the actions work out from them. The mark still holds the readings. Rules that only watch use it too.

The first version did this for every rule, and needed no list. `no-match-forgotten` caught it in `soak`: `put fan (min(abs(?x), 2))` names the reading, and is promised a firing for each. The second listed whole rules, and the same check caught `let ?level = setpoint a/wanted`.

**Passed over.** Keeping the `let` in the compiled rule. A rule is known by that text, so each such rule would have fired again at the upgrade.

**Cost.** A new field of cluster version 5, so an upgraded site gets the fix at its next `apply`. A `let` that changes without changing any expression that it stands in, as in `?hot or ?wet`, does not fire the rule either.

**Test.** `UnchangedValueTest`, and `SequenceEditsTest.aReadingFiresARuleAgainIfItsActionsNameItAndNotIfTheyNameAnUnchangedLet`.
