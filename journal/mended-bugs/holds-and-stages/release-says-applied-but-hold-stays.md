# A release that ended nothing read like one that did (fixed)

**Showed.** A `manual` hold was released without `--priority`. The command said "applied", and the hold stayed.

**Cause.** The commit recorded what the line asked for, and nothing of what it found.

**Fix.** The device's shard notes on the op that it ends nothing, and which hold keeps the output. Being in the decision, that is the same in the answer, the stream and the history.

**Not chosen.** An abort, or the exit code 1. Rules and scripts release "in case" at every start, and the docs promise that this commits.

**Tests.** `HeldAnswersTest.aReleaseAtTheWrongPrioritySaysThatItEndedNothingAndWhoStillHolds`, and `test_holds` in `checks/demo`.
