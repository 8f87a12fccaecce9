# The check `one-result` refuses `superseded` for a rule that an edit added

**Found by.** `rouse soak --from 96004769`. The check was wrong.

**Showed.** Two attempts of `edit0` aborted with `superseded`, "without a reason that its outcome can have".

**What Rouse did.** `edit0` and `r2` both take the events of `b1/d2` and write the slot of `b2/d3`, at `normal`. `r2` does not take the value 4. Twice `edit0` aborted with `nok` while such an event was the oldest.
`r2` then committed on the next event, and the older one was discarded and recorded. That is [the order of events](../../../docs/reference/rules.md#the-order-of-events) as documented.

**Cause.** `EventsInOrder.mayBeSuperseded` looked the rule up in the scenario's first site. The soak's edits add rules that the record did not describe, so it found none and said no. It allowed for any unknown rule on the overtaking side.

**Mended.** The record carries the text of the rules that each edit adds, and both sides are judged by it. Passing every `superseded` of an unknown rule would have loosened the check.
A name that several edits use is judged by any of its texts.

**Test.** `EventOrderChecksTest#aRuleThatAnEditAddedIsJudgedByItsOwnText`.
