# `plan` listed firings for a renamed room that kept its matches

**Found by.** An independent test of the operator's tools.

**Showed.** In random edits, each rename of a room listed rules that did not fire: those on a setpoint that a person had changed, and one that takes a value from `rd any`.

**Cause.** `plan` read a setting under its new name, and so saw the files' value. Of alternatives it took the first, and a rename reorders them.

**Fix.** It reads the setting under its former name, and keeps a rule's values while any alternative shows them, as the shards do.

**Cost.** None.

**Tests.** `ForecastTest#aRenamedLabKeepsTheSetpointThatAPersonGaveIt`, `ForecastTest#aRenameThatReordersAlternativesKeepsTheirValue`, and the case `plan-misjudges-a-renamed-room`.
