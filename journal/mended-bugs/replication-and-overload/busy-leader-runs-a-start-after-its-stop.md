# An overloaded leader ran a start after its stop

A trial of 0.5.0 on real processes found it. With two buttons and a leader that ran a tenth of the time, six fans of six ran on after their stops.

An overloaded leader takes the newest report and the newest round first, and order was kept only among one device's events.

The reports of rivals on different devices never wait, and a firing waits for an older event of any device whose rival lacks nothing but time, or what it lacks itself. It begins once the older firing is bound, and commits after it. Nothing is superseded across devices. The cost is that such reports are logged at once even in overload. Rivals in different buildings run in their output's if they can. The others are [still unordered](../../open-bugs/two-homes-reorder-two-buttons.md).

`RivalEventsTest#aStarvedLeaderStartsNoStopsRoundBeforeItsStarts` shows it. The design is in [the dates and order of events](../../decisions/rules/dates-and-order-of-events.md).
