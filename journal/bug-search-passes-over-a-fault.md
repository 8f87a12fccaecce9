# A search passes over a tuple with which a line cannot be worked out (narrowed, still open)

**Found by.** A tester of the core, by reading.

**How it showed.** A bag holds 0 and then 5. `get a/store (?n); put a/count (10 / ?n)` committed with 5, where the docs say that dividing by zero aborts. With the `put` in another building it did abort.

**Cause.** `Matcher` noted the fault, went on to the next choice, and reported the fault only if none would do. What committed was worked out rightly, but for a newer tuple.

**Fix.** The home marks each step whose search is to end at the first fault (`Script.endsAtAFault`). Three kinds of step go on as before:

- A `when`. It has no transaction to abort until it matches, and would be stuck behind one bad tuple.
- A trial for an `else`. It never commits, and may take its choices in another order than `do`.
- A step that is bound before an `if` that is written above one of its `put` or `if` lines.

**What is left.** That last kind. In `get a/store (?n); rd a/count (_, ?least); if ?n > ?least; put a/fan ("v", 10 / ?n)` the command is worked out before the `if`.
Ending at that fault aborts a transaction whose `if` rules the zero out. With `>=` it should abort, and commits with 5.
Binding such an `if` early would mend it, but would hold counters while devices vote in rules that never meet a fault. That was not tried.

**Cost.** A `do` that got past a bad tuple by this bug now aborts with `nok` until that tuple is taken out. One new field between shards, which is not logged.
If either leader is still on 0.2.0 the search goes on as before; that was not run.

**Tests.** In `LanguageTest`: `andInItsOwn`, `soDoesAnyLineThatCannotBeWorkedOutWithIt`, `aZeroThatALineAboveRulesOutAbortsNothing` and `aWhenIsNotStuckBehindAZero`.
`alsoOneThatIsBoundBeforeAnIfAboveIt` is expected to fail.
