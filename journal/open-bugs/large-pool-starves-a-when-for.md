# A pool of over 16 tokens starves a `when for`

**Found** in a trial of 0.5.0 on real processes.

**Shows.** A rule that takes one of 20 tokens never fires while others borrow them in turn. It gets no attempt and no alarm. With 16 it fires on time.

**Cause,** by reading. Past `LoggedSteps.MOST_TUPLES`, `LineHistory.look` gives one witness alone. `TimedTuples.endsMatch` then takes each next token for new, and `mayBeAPool` is false.

**Test.** `HiddenCapsTest#loansFromALargePoolRestartNoTimer`, expected to fail.
