# An early event passed a hold in another building

A trial of 0.5.0 on real processes found it. A press came while a `safety` hold kept another building's fan at 0. The burner lit when the hold ended, 15 s later.

A copy of a far bag shows no holds, so the event stayed admitted while its attempts aborted.

`rouse check` refuses the form, as it does for `when for`, and says how to move the rule. A stored site goes on with a warning, and its rule now discards its events as soon as a firing meets such a hold. It still cannot see a hold that began and ended between two attempts.

`RuleHomesTest#earlyEventsCannotBeToldByAFarOutput` and `WaitingEventsTest#aStoredRuleDiscardsAPressThatMeetsAFarHold` show it. The design is in [the dates and order of events](../../decisions/rules/dates-and-order-of-events.md).
