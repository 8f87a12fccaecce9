# A resume served a start after its stop

A trial on real processes found it. 0.5.0 did not have it, since it dropped the presses of a pause. Four of six pumps were left running.

After a pause each button joins again. A start whose button had yet to join counted as stuck, so the order of the joins decided.

A newer press now waits for that join, for the 10 s within which working devices have joined. That is also the cost, if the start's button is dead. A button that joins later still has its press served late.

`RivalEventsTest#pressesOfAPauseKeepTheirOrderWhicheverButtonJoinsFirst` shows it.

## The same mistake in three more places

Tests on the virtual clock still had the presses served out of order after that fix.

| Where | Cause | Fix |
|---|---|---|
| A working button with no wake-up receiver, and a wake period of 10, 30 or 60 s | It joins only in a window, which came after the 10 s. | The wait is longer by the time after which such a device counts as silent: four wake periods and 4 s. A dead one delays the newer press by as much. |
| A restore into a replacement cluster | A backup had events and not their dates, so none was older than another. | It has each event's age. Nobody knows how long it has lain, so its events are dated before all others, in their own order. |
| The same, with one button in another building | A new epoch sends a followed bag whole, and a whole copy had no dates. | It has them. |

Both new fields need cluster version 7. `KeptPressesTest` shows all three.

**Not changed**, and known only from reading. The wait for a join covers only buttons in the rule's own building. An event of a pause whose age a power cut has lost has no date, and counts as the oldest.
