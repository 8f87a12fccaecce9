# A rule in another building sees a reading beside an old aggregate

It was left by [the fix within one building](rule-sees-a-reading-before-its-aggregate.md).

A `safety` rule in one building wants a room of another to be cold, and the count of warm rooms there to be at least 1. The only warm room cools down.
The rule's home gets the reading first and the count later, so it sees a match that never was.
The firing cannot bind that view, and nothing moves. But it is recorded as an attempt whose match ended, and raises the alarm `missed`.

The scenario `far-aggregate` shows it. A transaction that has read the count waits for a vote, and so keeps the count from changing for 4 s.
Without that reader the count followed within 5 ms, and the one run had neither an attempt nor an alarm. That a true match can be taken for two is still known only by reading.

| option, judged by reading | result |
|---|---|
| Hold the reading back until the aggregate has it | Every far rule on that sensor would wait for the aggregate's readers, a `safety` rule too. |
| Send the aggregate's due value with the reading | Chosen. |

**Fix.** A feed is made from the log, so the leader logs the due values as a fact, `Lags`, in the entry of the reading. It names the reading's cursor, and a follower logs the two as one fact.
`FedLags` keeps them on both sides, and a rule reads through them as it does at home. Nothing is logged unless both bags are followed, and the reading changes the aggregate or a change is under way.
Decorating the feed from the leader's memory would have needed no fact, but a new leader would have sent the reading bare. It needs cluster version 6.
