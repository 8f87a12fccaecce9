# The cold start: not solved

The meters were zeroed at time 0, so nobody had seen what joining costs. `cold_start_days` shows it. These are 63 cells in
the simulation, seed 42, as a share of a day's allowance. The target is 2%.

| | dearest device | median cell's dearest | ready after |
|---|---|---|---|
| As it is: the first request within 2 s, and pauses of up to 1 s | 4.0% | 2.0% | 8 s |
| The first request within 8 s | 2.3% | 1.0% | 12 s |
| Within 16 s | 1.9% | 0.7% | 20 s |
| Pauses of up to 8 s on a busy channel (`63f4072`, reverted) | 3.5% | 1.3% | 15 s |
| The same, but only until the challenge | 2.5% | 1.3% | 17 s |

I landed the fourth on 21 cells' evidence (1.6%), which was luck. Each of these also keeps a single wiped device from its
pending parts for longer, and that has a promised bound. A gateway that tells each device when to come back would not.
