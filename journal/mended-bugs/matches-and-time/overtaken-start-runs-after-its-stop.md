# An overtaken start ran after its stop

A trial of 0.5.0 on real processes found it. A third rule, whose lamp had no power, was due to take the start. The stop committed, and the start then ran the pump.

An overtaken event was either given up for all rules or for none.

It is now hidden from each rival, and removed once no rule wants it. An edit of a rival keeps it hidden. The cost is that it stays for a rule that is no rival and has no match, as it would without the start rule.

`RivalEventsTest#anOvertakenStartIsLeftOnlyToTheRuleThatIsNoRival` shows it. The design is in [the dates and order of events](../../decisions/rules/dates-and-order-of-events.md).
