# Readings that were dated late let an older match undo a `safety` put

Found by `soak` seed 86008536, through `safety-stands`. It fails at `83ec5ee3` and passes at `de2a01c5`. No fix for it is known between them.

**Showed.** A gateway was paused from 0.82 to 3.21 s, while coordinators were cut off from gateways. A match began at 2.04 s, a `safety` put committed at 3.86 s, and the match held that output at another value at 5.97 s.

**Cause.** Samples from 1.17, 1.50 and 1.64 s were logged at 4.29 s with ages of 469, 145 and 2 ms, and with no doubt of their dates. Their batch took 1 ms from the gateway, which had been reporting promptly for a second, with true ages for other samples.
So the pause seems innocent. The seed has `reorder: 0.2`, by which the simulated air holds a frame back for up to 5 s, and a frame tells its samples' ages as of its sending. That fits the ages, but the frame itself was not traced.
The next reading had its true age, but `MatchTimeline.addSteps` put it after those three, and the match counted from there.

**No fix was tried.** Counting a match from its reading's own date would mend this seed, but not a match that a misdated reading begins. The gateway would have to bound when each frame was sent.

**Mended** by [the latch](../../decisions/holds-and-stages/safety-latch.md). The readings may still be dated late, but no date can now open a latched output.

**Tests.** `LATE_READING` and `READING_AT_A_PAUSED_GATEWAY` in `SafetyLatchTest`. The seed is in `OpenSeedsTest`, though its rules now draw `resets`.
