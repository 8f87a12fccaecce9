# A search passes over a tuple with which a line cannot be worked out

**Found by.** A tester of the core, by reading.

**How it showed.** A bag holds 0 and then 5. `get a/store (?n); put a/count (10 / ?n)` committed with 5, where the docs say that dividing by zero aborts. With the `put` in another building it did abort.

**Cause.** `Matcher` noted the fault, went on to the next choice, and reported the fault only if none would do. What committed was worked out rightly, but for a newer tuple.

**First fix.** The search ends at the first fault, but in a `when`, which would be stuck behind one bad tuple, and in a trial for an `else`, which never commits.
A step that was bound before an `if` above it also went on. In `get a/store (?n); rd a/count (_, ?least); if ?n > ?least; put a/fan ("v", 10 / ?n)` the command is worked out
before the `if`, and ending there would abort a transaction whose `if` rules the zero out. With `>=` it should have aborted, and committed with 5.

**Cause of the rest.** Lines are not bound in their written order, and that can go wrong both ways. A fault is met that the written order never reaches. Or a choice is ruled out
before a line above has been worked out with it, as in `get a/store (?n); put a/count (10 / ?n); if ?n > 0` beside a device.

| option | verdict |
|---|---|
| Bind an `if` early whenever an early line below it does arithmetic | It mends the first way, but holds a counter through the votes in rules that never meet a fault. |
| **End at every fault, and then run one more round in the written order** | Chosen for the first way. That round binds everything before any device is asked, and its verdict stands. A transaction that meets no fault is as it was. |
| **Use the written order from the start where a test below is bound before arithmetic on an earlier choice** | Chosen for the second way, where no fault is met to tell of it. The usual counter binds its own variable, and is not of this shape. |

**Cost.** One more round, which wakes no device, for a transaction that aborts on arithmetic. No message changes, so a building that 0.3.0 leads takes part as it is.

**Tests.** `RandomLinesTest.linesThatDivideAbortJustWhereThePlainReadingMeetsAZero` compares drawn lines with a plain interpreter. In `LanguageTest`: `aFaultInALineThatIsBoundBeforeAnIfAboveItAborts`,
`anyLineThatCannotBeWorkedOutWithTheOldestTupleAborts` and `aZeroThatALineAboveRulesOutAbortsNothing`.
