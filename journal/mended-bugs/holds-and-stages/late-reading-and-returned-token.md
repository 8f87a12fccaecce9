# A returned token opened the gas, if the reading beside it had come late

Seeds 2094, 2613, 3028 and 4606 of `soak --plant` found it, through the check `safety-stands`. A rule reads a switch and takes a token. The switch goes on while the token is there, but its report is late.
The token is borrowed, a `safety` put shuts the gas, the token returns, and the rule opens the gas. With a prompt report it would have been superseded.

`HeldMatches` began a rule's wait only for a match that it saw standing. This one had ended before its reading arrived.

The wait now also begins at a match that the timeline shows afterwards, if no commit has followed and the other lines have been met ever since.
Dating every such rule by its readings alone was passed over, since a match whose first token comes after the `safety` put is really newer.

The cost is a pass over the rule's recent matches at each review, only for rules that take a token beside other lines. No format changes.
It does not cover alternatives of which one has cleared since, or a match that the timeline left behind at an outage of all coordinators. No seed has shown either.

`PlantSeedsTest#aTokenThatReturnsBesideAReadingThatWasReportedLateMakesNoNewerMatch` failed before, in its first case.
