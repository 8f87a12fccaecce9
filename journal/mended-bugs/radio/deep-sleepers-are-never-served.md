# A rule on long sleepers never committed

**How it showed.** Eight valves with no wake-up receiver and a wake period of 300 s. Each attempt ended `unreachable`.

**Causes.** The first fix served those eight. Twenty valves three hops out at 20% loss showed the rest, one after another.

| cause | fix | the twenty: runs served |
|---|---|---|
| After 75 s a waiting valve listens every 5 s, and was renewed in its last 5.5 s: one slot. A valve that lapses is gone for a period. | The gateway promises the shard less than the device has, and so keeps ten slots for the renewal. | 0 of 12 |
| A valve heard its renewal, and the answers were lost. The gateway stopped trying its slots. Or it took the valve for silent, and forgot its phase. | It keeps the earliest and the latest end of the attention, and tries slots until the latest. | 0 of 8 |
| A round of 5 s meets one slow slot of each valve, and nobody was renewed during it. | A device whose period is over a minute always attends for a minute, and a prepare brings it the quick pace. | 7 of 8 |
| The allowance for drift shrank towards the window that a pong had named, though clocks part from the pong on. The tries ended before the slot. | Drift counts from the pong. | 8 of 8, in 288 to 326 s |

**Tried and dropped.** The quick pace as soon as a part is expected. A match that flickers then broke `battery-bound` by a third, and by a sixth if any prepare brought it. And two ends of the attention for every device: with no receivers at the peak, 14% fewer firings were served. Only a period over a minute has them.

**Cost.** Each of the twenty spends about an eighth of a day's allowance on such a firing. The first round mostly fails, and brings the quick pace for the next.

## valve-stays-unreachable

A restarted gateway knows no phases, and sweeps a whole period with four tries a window. Over three lossy hops that misses one window in 17, which costs another period. A sweep that work waits for now has as many tries as a known window, up to a third of the channel.
With four such valves and a period of 20 s, the slowest of 16 runs took 38 s before, and 20 s after. A period of 10 s or less has little room for more tries.

**Test.** `DeepSleepersTest`.
