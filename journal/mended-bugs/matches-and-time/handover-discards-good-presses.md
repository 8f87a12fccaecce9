# A hand-over discarded good presses

A trial of 0.5.0 on real processes found it. Three lift calls waited for their drive while the leader was stopped in the planned way. The new leader served only the last.

Only a device's newest sample had a date, and nothing logged that the old leader had admitted the others. Lines on far bags, aggregates, held outputs and the clock had no date at all, so they lost even the newest event.

Events keep their dates, and admissions are logged. A bag without a dated change counts as unchanged since the last leader's last entry. A renamed rule keeps its admissions too. The cost is one small fact for each admitted event, in an entry that is written anyway. Before cluster version 7, a member has the dates of the entries that it has applied, but no admissions.

`EventDatesTest#aNewLeaderServesEveryPressThatWaited` and `#aPressDuringAFailoverCounts` show it. The design is in [the dates and order of events](../../decisions/rules/dates-and-order-of-events.md).
