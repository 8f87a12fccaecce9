# A press from before a safety put opened the gas

**Found by** an independent test of the core, on real processes, with no fault.

**Showed.** A button was pressed while its rule's token was lent. A `safety` put shut the gas, the token returned, and the rule opened the gas. An edit of the rule's deadline did the same, with a press that was already on record as `superseded`.

**Cause.** A rule's wait began with its match, which is when the last of its lines is met, or when its text is installed. An event's own date could only make that later.

**Fix.** A rule waits from its oldest event on, whether or not its other lines are met. A `safety` command therefore logs that wait, as it does for a match. A new or edited rule dates the events that it finds, and takes over the dates that its earlier text had seen.
Counting every undated event as older than all commands was passed over, since after a failover that would supersede a new press by last week's put.

**Cost.** A rule that commands another building logs one more wait for events that have no match yet. An event that never expires, and that a new rule cannot date, counts as older than any `safety` put that stands.
An edited rule on readings or stored tuples still fires at once, as `plan` says. No format changes.

**Tests.** The first two of `OldWorkTest`, whose nine cases failed before, and the case old-event-undoes-a-safety-put.
