# A cell goes to the gateway that serves it better

**The problem.** The keeper asked only whether a gateway answered. One whose links took 1 s each way, or whose link to its radio lost 30%,
kept its cell beside a healthy backup, and 54% of the cell's firings were served. The backup did take over at the first gap, and gave
the cell back 3 s later. A gateway with no backup had no alarm, and neither had an absent backup.

## What to measure

| Option | Why not, or why |
|---|---|
| The waits of the cell's firings | They say nothing of the standby, and blame the gateway for far devices and a slow log. |
| The leader calls both gateways on a timer | Exact, but three messages for each call, in cells that otherwise rest. It is kept for gateways of 0.4.1, which can be timed in no other way: they name the session of a batch that they do not know, and answer a call at once. |
| The round trip that dates samples | It has only the quickest way down, by design, and a standby has no session. |
| **An echo on the heartbeats, and the gateway's own sums** | Chosen. It costs no message, and holder and standby are measured alike. |

An echo alone misses a gateway that is frozen 300 ms in 400: the leader answers a heartbeat at once, while the gateway is still awake.
So the gateway sums its own stalls, and its waits for the link to the radio. It sums the squares, since a firing is likelier to fall in a
long wait than in a short one. A lost datagram counts as the 400 ms for which the gateway then waits.

The three become one figure, the time that the gateway adds to a firing. Moving averages were passed over: after a pause of 12 s one
would keep a well gateway out for as long again, and one stall of a shared machine would move every cell. Periods of a second forget
at once, and it takes two bad ones in a row.

## What failed

- A resting backup that was frozen 300 ms in 400 looked well, since it runs one timer in 5 s. Two pings a second cannot tell 3% loss from
  none either. Now a wait of 50 ms is followed by probes 20 ms apart, for twelve times its length. My first version probed for 5 s after any
  wait of 25 ms, which a collector's pauses would have kept going in every cell.
- A dead radio now loses its cell after 2 s, which is before `RadioWatch` calls it dead. It goes on trying the radio on standby.
- `StarvedGatewayTest` turned late in one rhythm. I guessed that the gateway blamed devices for its own stalls, and built a reset of their
  back-off: it changed none of 115 runs. Four of those were late with this change and four without, by the breaker's wait.

## Results

On the virtual clock, with five firings a second and the fault from 10 to 60 s (`SickGatewayTest`). Every firing from 5 s after the fault began was served.

| The gateway | On the backup after, s | Slowest firing from 5 s on, ms | Changes of gateway |
|---|---|---|---|
| 1 s each way; 300 ms each way | 1; 1 | 112; 96 | 2 |
| 500 ms up; down | 1; 3 | 100; 124 | 2 |
| 60 ms each way | 3 | 108 | 2 |
| Frozen 300 ms in 400; 90 in 100; 1 s in 3 | 1; 3; 1 | 96; 96; 340 | 2 |
| Radio link loses 30%; 10%; 3% | 3; 3; 4 | 97; 104; 120 | 2 |
| Radio link loses 1%; 0.3% | 19; never | 309; 434 | 2; 0 |
| Radio link takes 300 ms; 60; 30 | 3; 3; never | 120; 100; 95 | 2; 2; 0 |

On real processes, with six cells on four cores, from 10 s after the fault began. One run each.

| The gateway | 0.4.1: served | Now: served; p99, ms; slowest `safety`, ms | On the backup |
|---|---|---|---|
| 1 s each way | 54% | all 349; 271; 217 | 47 of 47 s |
| Radio link loses 30% | 54% | all 349; 294; 215 | 45 of 47 s |
| 300 ms each way, with gateways and devices of 0.4.1 | 3% within 1 s | all 349; 311; 214 | 45 of 47 s |

Trouble that both gateways share moved no cell in one run each of: 20% loss on the wire, 150 ms of delay, 100 ms of jitter, slow coordinators, and both
frozen 300 ms in 400. With both radio links losing 5% the cell changed gateway four times in 60 s. For a gateway that fails only under load, the growing
probation cut the tries in 75 s from 11 to at most 4.

## Limits

- The leader takes its own lag, with that of its log, off each round trip. So a slow log hides a gateway's slow link up to the same length.
- A radio that hears badly, with a sound link to its gateway, is not noticed. Both gateways hear the same frames in the simulated radio.
- Only the keeper measures. A gateway that is slow only towards the leader of the cell's other building keeps the cell.
- A gateway of 0.4.1 is not timed while it rests, and its link to the radio never is.
- Trouble that shows only under the cell's load can be seen only by giving the cell back. That is tried after 3, 12, 48, 192 and then every 600 s.

## The rule, in 0.5.0

The leader also measures what each of the two adds to a firing: round trips, stalls, and waits for the link to the radio.
If that is over twice the other's plus 100 ms for two seconds, the cell changes gateway. The cell's own gateway gets it
back after 3 s of being no worse. One that fails again within a minute waits four times as long each time, up to ten
minutes. Of a gateway of release 0.4.1, only the round trips are known. It cannot hear newer firmware, so beside any such
it serves only while the other is away.
