# Attempts that failed in quick succession were never paced

**How it showed.** In the independent check's drill `waste`, a client repeated a request with a deadline of 50 ms. It woke one lamp 327 times in 30 s, and was never told `budget`.

**Cause.** Parts that fail within 100 ms of each other count as one failure. That was measured from the last failure, so an unbroken run stayed one failure for ever. A rule that always
failed just after another was never counted either.

**Fix.** Each cause counts one failure in each 100 ms. Parts share their cost only if they were under way together. A failure is booked at 520 µC at least, so the hundredth is the last.

**Cost.** None to attempts that commit.

**Test.** `DeviceBudgetTest.failuresInQuickSuccessionArePacedToo`, and `aRuleThatAlwaysFailsJustAfterAnotherIsPacedToo`.
