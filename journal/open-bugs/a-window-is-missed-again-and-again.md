# A healthy valve's window is missed for 30 s

**Found by.** `checks/independent/run --peak --blackouts --seed 81003`, at `a6a2618af`. [The run](../runs/the-peak-under-faults.md) has the machine.

**Showed.** At the end the check reads all 5,700 valves, in 900 requests. They have no wake-up receiver and a wake period of 1 s, and their gateways have been restarted, so no phase is known.
Three requests aborted with `unreachable` three times in a row, each time for the same valve. Those valves were healthy, and showed as `ok` afterwards.

| seed | requests that failed once | three times |
|---|---|---|
| 81001 | 1 | 0 |
| 81002 | 8 | 0 |
| 81003 | 1 | 3 |

Chance would give many more of the first kind than of the second, so something fell in step with those windows.

**Not the protocol, as far as simulation shows.** On the virtual clock, 1,344 such requests after a gateway's restart all ended within 6 s, over a poorer path.

**The suspect, from reading.** `Connection` sends each sign of life on the whole second of the wall clock, so that a node wakes once for all. A process of 50 gateways has 250 connections, on the thread that also sends its frames.
If that takes about as long as a window of 10 ms, a device whose period is a whole number of seconds, and whose window lies there, is missed until its clock has drifted. The stall was not measured.

**To try.** Time the gateway's loop around the whole second. If that is the cause, give the signs of life a period that no site would choose as a wake period.
