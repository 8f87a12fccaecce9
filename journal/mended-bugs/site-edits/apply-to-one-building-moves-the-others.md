# `apply --building` moved another building's plant

**Found by.** An independent test of edits to a running site.

**Showed.** With an edited rule that has `put */ahu`, `--building a` stopped the air handler of b, and `--building b` changed nothing.

**Cause.** The option refused only a change of another building's plan, and a rule is only in its home's.

**Fix.** `BuildingBounds` judges by the bags that rules change. It refuses if a rule that differs, or reads a setting or aggregate that differs, changes another building. It also refuses if an edited rule that changes this building would be left out. Splitting such a rule by building was passed over, since its lines are one transaction.

**Cost.** Such an edit needs a plain `apply`.

**Tests.** `BuildingBoundsTest`.
