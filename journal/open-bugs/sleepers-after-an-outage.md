# Deep sleepers stay locked, and overspend, after an outage

**Open.** Valves with no wake-up receiver, three hops out at 20% loss, with wake periods of 120 or 240 s. Their gateway has no backup, and
dies while they are locked.

| outage | valves | runs | what broke |
|---|---|---|---|
| 200 s | 12 | 3 of 20 | `lock-bound`: a lock lasted 30.7 to 34.7 s after the gateway was back |
| 200 s | 10 | 1 of 5 | The same, 35.0 s |
| 75 s | 20 | 1 of 10 | `battery-bound`: three valves spent up to 11% more than failed attempts may |
| 90 s | 40 | 1 of 3 | `battery-bound` on 27 valves. The rule's attempts then ended with `budget`, and it had not committed when the run ended. |

Every lock did end. With a backup, none of two runs had a lock of over 7 s.

**Cause of the locks**, by reading. After a minute, a locked device that cannot be called asks only every 7.5 s, in one copy
(`RetransmitTimer.quietUs`). A restarted gateway knows no phases, so it must wait to be asked. That leaves four tries in 30 s, and this path
loses half of all frames. The code is as in 0.4.1, where rules on such long sleepers [hardly ever got to lock them](../mended-bugs/radio/deep-sleepers-are-never-served.md).

**Cause of the waste.** Not traced. One firing costs such a valve an eighth of a day's allowance, so two that fail reach the limit even
before the asking during the outage is counted.

**Why it is not mended yet.** Asking more often, or in more copies, mends the first and worsens the second. A gateway that kept the phases
across a restart could mend both.

**Tests.** Two in `DeepSleepersTest`. With one seed each, both passed once timing had moved. So each now plays a larger ward until one of 24 seeds shows its bug.

| outage | valves | `lock-bound` | `battery-bound` |
|---|---|---|---|
| 200 s | 12 | 4 of 40 | 0 |
| 75 s | 20 | 4 of 40 | 0 |
| 200 s | 30 | 5 of 12 | 0 |
| 90 s | 40, played until their second meeting is over | 3 of 6 | 2 of 6 |
