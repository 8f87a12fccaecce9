# A start rule that counted passed its stop

A trial of 0.5.0 on real processes found it. The start rule updated a counter in another building, and so ran there. An older start ran the pump after a later stop, and `rouse check` saw no mistake.

The compiler moved such a rule to its counter, and the checks did not know. The warning of far locks, the check of far outputs and the advice on interlocks were wrong for the same reason.

Both now ask `RuleHomes`. Rivals move together or not at all, and a rule stays with an output whose past it judges, or with its interlock. The cost is that such a rule's counter serves about 50 firings a second. A stored site keeps its homes until its next edit.

`RivalEventsTest#aStartThatCountsInAnotherBuildingIsSupersededToo` and `RuleHomesTest` show it. The design is in [the dates and order of events](../../decisions/rules/dates-and-order-of-events.md).
