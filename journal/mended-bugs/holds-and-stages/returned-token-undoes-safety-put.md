# A returned token let a superseded rule undo a safety put

**Found** by an independent test on real processes. Another rule borrowed a superseded rule's token and put it back, and the gas opened during a leak.

**Cause.** The rule passed over only the tuples that were there when it was superseded. [An earlier entry](superseded-tuples-seem-forgotten.md) had left that as it was.

**Fix.** A rule that takes a token beside other lines keeps its start until it commits or those lines fail. Each new token is tried, and superseded with a record. Telling a returned token
from a new one by its value or count was passed over: a token may be rewritten, or out on loan at the time. A tuple whose values the rule sends on is an order, and each is a match of its own.

**Cost.** Such a rule stays superseded until its readings break, or a newer `put` moves the output.

**Tests.** `OlderThanSafetyTest#aTokenThatIsBorrowedAndPutBackMakesNoNewerMatch`. A case of `SafetyStandsTest` asserted the old behaviour, and now asserts the opposite.
