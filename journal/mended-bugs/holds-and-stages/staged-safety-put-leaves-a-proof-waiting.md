# A staged `safety` put left a proof waiting

**Found by** a trial of 0.5.0 on real processes.

**Showed.** A `safety` put after `then` ended a boost's hold on its fan, and the boost's damper opened all the same.

**Cause.** Its releases are made only in its follow-up, whose ops no wait looked at.

**Fix.** Follow-ups count by the committed value, as in [held-fan-still-gets-its-proof](held-fan-still-gets-its-proof.md). A `safety` put also counts against a watched lower hold at its own commit.

**Cost.** None.

**Tests.** `StageInItsTurnTest#aProofIsOvertakenWhenItsFanGetsAnotherValue`.
