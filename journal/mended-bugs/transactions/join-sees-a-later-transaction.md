# A join passed over its oldest choice because of a transaction that came after it

**Found by.** The author of the fix for [else-ignores-a-none-below-a-get](else-ignores-a-none-below-a-get.md), at seed 493 of a longer run of its random test.

**How it showed.** A bag held 4, 1 and 5. A transaction commanded a fan and read two tuples, the second greater than the first. It committed with 1 and 4, though 4 and 5 came first and were there throughout.

**Cause.** It bound those lines after its votes. By then a younger transaction was chained after it on the fan, and had bound a take of 5, which the search saw. A search rests on whoever closed its dead ends,
but those chained after it were left out. That is right for rounds that are played again, which do not see them, and wrong for the branch's own search.

**Fix.** For its own dead ends they count. Being younger, they are made to give way, as they already were when they held a tuple that it had passed over.

**Cost.** Such a join waits up to 300 ms, and the younger transaction binds again.

**Test.** `PassedChoicesTest.aJoinIsNotSwayedByATransactionThatComesAfterIt`.
