# A discard had no record

A trial of 0.5.0 on real processes found it. A reset was discarded while another rule was about to take the press. That rule failed until the press expired, and the reset rule had no record. The promise had been cut to fit.

The record was left out in the hope that the other rule would serve the event, and nothing looked again.

The reason is now logged with the hidden event. It becomes a record when the other rule aborts or the event goes, and is dropped if the other rule commits. Recording every discard at once was simpler, but a pair of rules that toggle a light would then log an abort at each press.

`DiscardedEventsTest#itIsRecordedIfTheRuleThatWasAboutToTakeItFails` shows it, also through a failover. The design is in [the dates and order of events](../../decisions/rules/dates-and-order-of-events.md).
