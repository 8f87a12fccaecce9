# A new request beside a reading counts as a returned token

**Found** by an independent test on real processes. After a `safety` put, the rule `rd mode ("auto"); get requests ("start")` served no new request until its mode broke. Each was recorded as `superseded`.

**Two runs.** In one, a request is cancelled, a `safety` put commits, and a new request comes. In the other, a token is borrowed, the put commits, and the token returns. The rule, the tuples and the commits are the same.
In the second the rule [must not fire](../holds-and-stages/returned-token-undoes-safety-put.md), so Rouse takes the safe side in both. Counting the tuples does not help, since another token may have been out from the start.

A rule that uses one of the tuple's values in a `put` shows that it is a request, and serves each new one. Nothing was changed.

**Test.** `OlderThanSafetyTest#aTokenThatIsBorrowedAndPutBackMakesNoNewerMatch` shows the safe side.
