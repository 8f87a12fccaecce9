# A pump ran its time behind a closed valve

**Found by.** A review of the design, on the simulator.

**Showed.** One commit held a valve and a pump for 10 s each. The pump was jammed for 13 s after its vote, and then ran for 10 s with the valve closed. Both showed `applied`, with no alarm.

**Cause.** Each device counted a hold from when it heard of it.

**Fix.** The holds of a stage count from [one start](shared-starts.md), which radio protocol 4 carries. One that comes after its end is `dropped`. A command with no time that comes after its stage's hold is applied and reported.

**Tests.** `HeldTogetherTest`, `SharedStartTest`, `TimedPartsTest`, `SeededStartsTest`, and the check `held-together` in every seeded run.

## Still open

A valve that loses power for a second closes at its boot, and its pump runs on for 7 s. `HeldTogetherTest` has the expected failure.
