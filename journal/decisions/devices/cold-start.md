# The cold start

**The problem.** The meters were zeroed at time 0, so nobody had seen what joining costs until `cold_start_days` showed it: 4% of a
day's allowance in the simulation and up to 9% on cold JVMs, against a target of 2%. A cell's 133 devices all asked within 2 s, and
each paid for standing in the channel's queue.

## What a device can do alone

63 cells in the simulation, seed 42.

| | dearest device | median cell's dearest | ready after |
|---|---|---|---|
| As it is: the first request within 2 s, and pauses of up to 1 s | 4.0% | 2.0% | 8 s |
| The first request within 8 s | 2.3% | 1.0% | 12 s |
| Within 16 s | 1.9% | 0.7% | 20 s |
| Pauses of up to 8 s on a busy channel (`63f4072`, reverted) | 3.5% | 1.3% | 15 s |
| The same, but only until the challenge | 2.5% | 1.3% | 17 s |

I chose the fourth on 21 cells' evidence (1.6%), which was luck. Each of these also keeps a single wiped device from its
pending parts for longer, and that has a promised bound. A blank device cannot know whether it has ever joined. Its gateway does.

## Turns from the gateway

The challenge now tells a device that has never joined when to come back. 63 cells in the simulation, seed 44, unless it says real.

| | dearest device | median cell's dearest | ready after |
|---|---|---|---|
| Turns 60 ms a hop apart | 2.2% | 1.7% | 14 s |
| And longer pauses on a busy channel | 2.6% to 5.6% | 2.1% | 27 s |
| Turns, with the two faults below mended | 2.0% | 1.0% | 14 s |
| And pauses by the square of the time spent | 1.6% | 0.9% | 27 s |
| Or pauses by the time queued, and repeats in pairs (`8bec21f`) | 1.4% | 0.7% | 17 s |
| That, real, 300 cells, seed 61 | **3.5%** | 1.7% | 29 s |
| And no turn until the challenges are out, sleep while the shard is slow, a patient first report (`d5da5bb`); real, seed 62 | 1.8% | 0.7% | 21 s |

Three new seeds (71, 72 and 74; real, 300 cells) then gave 1.54%, 1.69% and 1.79%, and were ready in 20 or 21 s.

- **A lost welcome was dear.** The shard took the device for joined and started a rule on it, and the gateway called it for seconds
  while it sat out its pause. Any item for its address now makes it ask at once.
- The other fault was my own, of the same hour: [a sleep after every report](../radio/ready-at-a-call.md#the-storms-detector).
- **On real processes the first to join paid most.** They met the other devices' first requests and a shard that was still being
  compiled. The simulation shows neither as sharply, so its 1.4% misled me.
- Pauses by the time spent would also slow a lone device on a bad path. Time in the queue is zero for that one.

A wiped device got faster. Of 147 wipes at peak, three hops out at 20% loss (21 cells, simulated), the median rejoined after 0.5 s and the
last after 2.6 s, against 1.7 s and 4.4 s before. That was measured with the fifth row's settings.

## What is left

- The dearest devices are now three hops out and also take part in a rule that fires at installation. The margin is thin.
- Devices that have power while no gateway answers are given no turns. With the gateway deaf for its first 4 s, the dearest paid 2.0% to 2.6%
  in variants of the fifth row, and 4.4% with the old pauses.
- A whole cell that is wiped at once is given no turns either, since any of it may have parts pending.
- More first attempts of rules end `unreachable` while their devices wait for turns: about 160 in a campus, against 100. They are tried again.
