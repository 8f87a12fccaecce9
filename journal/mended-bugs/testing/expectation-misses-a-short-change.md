# An expectation missed a short change

**Problem.** `expect BAG (…) for 5m` passed although one rule took the tuple and another put it back a few milliseconds later. `within` could overlook
such a change too. The manual admitted it, but a test that passes wrongly is a wrong answer.

**Cause.** A look was a client's read, which waits for a log barrier. The test's clock ran on meanwhile, so looks were samples. A first patch had
searched each decision for a forbidden `put`, which covered one case of four.

**Mend.** The shard tells its host of each fact that it applies. The bench judges the line there, on the committed state, in no time, and keeps the first
look that decides it. Tuples, health, alarms and outputs all go that way, and the patch is gone.
