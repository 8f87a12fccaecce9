# A suspended machine committed on an old vote

**Showed.** With the date and time a minute ahead of the steady clock, a leader committed on a sensor's vote from before the jump.

**Cause.** The age of a vote was measured on the steady clock alone, which stands still while some machines are suspended.

**Fix.** `SuspendDetector` notices that the date and time have jumped ahead by 50 ms or more. The jump is added to the age of every earlier vote, at the home and in the other shards, and to that of offers for 2 s.

**Cost.** Setting the clock forward has sensors asked once more. If both clocks stand still, nothing on the machine can tell.

**Tests.** `LateDecisionTest`.

## When both clocks stand still

Each gateway keeps a lower bound on the leader's clock, and sends it with every batch. If that is ahead of the clock itself, the leader has stood still, and `SuspendDetector` now takes it so.
Earlier votes are then asked for again, and a commit that was already proposed is reported as a `stale-vote`.

**A limit.** The leader reads its messages in order. If the last vote was sent just as the machine stopped, the commit is proposed before any message can show the standstill.
Up to that moment the leader sees the same clocks and messages as in a run with no suspension, in which it must commit. One more round trip before each decision would only move
the moment, as with [a log that stalls](slow-log-ages-a-vote.md). 

**It is told.** The report used to need the gateway's later batches to be read before the entry committed. The leader now keeps its last 2 s of commits, and judges them again when it learns of a standstill.
Some of those may have come before it, and are reported needlessly. A gateway shows only how long a standstill was at least, so the age is [unknown](../../decisions/replication/measured-time.md). `LateDecisionTest` has both orders.
