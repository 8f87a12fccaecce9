# A button's second press passes another button's first

**How it shows.** Stop, start and stop are pressed 1.2 s apart on two buttons, while the pump is jammed. The leader hands over, and the pump returns. The commits are stop, stop and start, so the pump runs on.

**Found by.** Seed 68 of `rouse soak --owed`. 0.5.0 reorders these presses too.

**Cause.** Not traced. The new leader begins all three attempts within 2 ms, and the second stop commits right behind the first.

**Test.** `OwedFindsTest#aSecondStopDoesNotPassTheStartBetweenTheTwo`.
