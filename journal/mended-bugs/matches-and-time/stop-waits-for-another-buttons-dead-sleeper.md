# A stop waited for a dead sleeper that only another button's rule needed

A trial on real processes found it. 0.5.0 did not have it. The stop expired while it waited, and the pump ran on.

A firing that waits to meet a device in its window shows no hindrance, so its rule counted as on its way.

The newer press now waits for such a meeting only if it needs that device too, or the device is the older press's own button. The cost is that a start which needs a healthy sleeper can act after a stop that does not.

`RivalEventsTest#aStopDoesNotWaitForASleeperThatOnlyAnotherButtonsRuleNeeds` shows it.
