# A pump ran its time behind a closed valve

**Found by.** A review of the design, on the simulator.

**Showed.** One commit held a valve and a pump for 10 s each. The pump was jammed for 13 s after its vote, and then ran for 10 s with the valve closed. Both showed `applied`, with no alarm.

**Cause.** Each device counted a hold from when it heard of it.

**Fix.** The holds of a stage count from [one start](../../decisions/holds-and-stages/shared-starts.md), which radio protocol 4 carries. One that comes after its end is `dropped`. A command with no time that comes after its stage's hold is applied and reported.

**Tests.** `HeldTogetherTest`, `SharedStartTest`, `TimedPartsTest`, `SeededStartsTest`, and the check `held-together` in every seeded run.

## A power cut parts them

A valve that loses power for a second closes at its boot, and its pump runs on for 7 s. The pump hears the same in that run as in one where the valve is only jammed and stays open, so no protocol can stop it in one and not the other.

0.5.0 withdraws the promise. Timed holds on several devices in one stage are refused, for rules and clients alike, unless they say `may end apart`. The message gives the safe form: put the valve, and time only the pump. A stored site keeps such a rule, with a warning, and `apart` still tells of a cut.
Clients are asked for the words only from cluster version 6, since a leader of 0.4.1 cannot read them.

`HeldTogetherTest` had an expected failure that the pump stops with the valve. It now demands the refusal, the alarm where the words are given, and that the safe form never runs the pump against a closed valve.
