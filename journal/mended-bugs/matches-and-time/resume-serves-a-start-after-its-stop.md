# A resume served a start after its stop

A trial on real processes found it. 0.5.0 did not have it, since it dropped the presses of a pause. Four of six pumps were left running.

After a pause each button joins again. A start whose button had yet to join counted as stuck, so the order of the joins decided.

A newer press now waits for that join, for the 10 s within which working devices have joined. That is also the cost, if the start's button is dead. A button that joins later still has its press served late.

`RivalEventsTest#pressesOfAPauseKeepTheirOrderWhicheverButtonJoinsFirst` shows it.
