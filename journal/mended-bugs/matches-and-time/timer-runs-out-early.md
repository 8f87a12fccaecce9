# A `when for` timer ran out early

**The problem.** The independent check (`--seed 62002 --cells 4 --firings 6 --clients 8 --seconds 40 --drills --clocks`) failed `match-timing`. A `when for 1s` rule committed
0.989 s after its match began, 3.5 s after both gateways were killed. The record shows that its firing began after 0.931 s, so the reading was dated at least 69 ms too early.
It came in the first batches of a gateway that had just started.

**The cause,** found by reading and then shown in `EarlyTimerTest`. The leader aged a sample by its batch's round trip less *half* the session's quickest. That takes the two ways to be equal.
A cold gateway can take over 100 ms to read its roster, and answers at once. Half of that wait was then added to each sample's age, until a quicker stamp came. The long run was not repeated.

**The mend.** A date from which a timer counts is a bound, and no longer a best guess. Four places could date a change too early.

| place | now |
|---|---|
| The way from the gateway | Only what a batch took beyond the *whole* quickest round trip counts (`RoundTrips`). A sample is late by one quickest way up, and never early. |
| A gateway that is behind stamped a batch with the time of its first item, and went on adding samples | A sample that comes over 1 ms later starts a new batch. |
| Another building's clock is set midway between two bounds | The timer adds the distance to the later bound. The mark in the log carries that to the next leader. |
| A change that its rules had yet to see shared the date of a late sample or feed in the same event | The rules see it first. |

The first and third have tests that fail without the mend. The other two were found by reading. Ages are still whole milliseconds, and the radio's crossing is a median, so a date can be about a millisecond a hop early.

**What failed.** Dating another building's changes by the later bound itself was simpler. It left no margin between a change there and one here that followed from it, and
`HalfShownTest` got a `missed` record of a match that never was. So the order of changes keeps the middle, and only the timer takes the bound.

**What it costs.** If a session's very first batch is held up, its samples look younger by the whole wait, where they did by half of it.
