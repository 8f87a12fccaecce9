# Aggregates kept old readings after a swap of names

An independent test on real processes found it. A ward's only thermostat showed 30, and its `max` stayed at 20.

A rename moves bags and reports no change in them. An aggregate with the same list of names outlasted the edit with its tally.

Every aggregate is now counted afresh at each plan, and its first change ranks before its readers. Reporting renamed bags was passed over, since any other silent change by a plan would need the same.
A loop's step is cancelled if the edit changes a device that it names. `plan` had the same mistake in its forecast.

An edit costs one look at each device of each aggregate. `SequenceEditsTest#anAggregateIsCountedAgainWhenItsSensorsSwapOrShiftTheirNames` and `OutputMoveTest` show it.
