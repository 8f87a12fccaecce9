# A suspended machine committed on an old vote

**Showed.** With the date and time a minute ahead of the steady clock, a leader committed on a sensor's vote from before the jump.

**Cause.** The age of a vote was measured on the steady clock alone, which stands still while some machines are suspended.

**Fix.** `SuspendDetector` notices that the date and time have jumped ahead by 50 ms or more. The jump is added to the age of every earlier vote, at the home and in the other shards, and to that of offers for 2 s.

**Cost.** Setting the clock forward has sensors asked once more. If both clocks stand still, nothing on the machine can tell.

**Tests.** `LateDecisionTest`.

## Still open

A leader whose clocks both stand still for 3 s commits on a vote from before. `LateDecisionTest` has the expected failure.
