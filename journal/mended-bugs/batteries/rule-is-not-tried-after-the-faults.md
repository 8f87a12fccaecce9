# A rule was not tried after the last fault

**Found by.** The seeded simulation, seeds 9602577 and 9605893, which fail alike at 95a32ad4; and the independent check at the peak, seed 9302.

**Showed.** In each seed a rule matched and could have committed for over 90 s, and made no attempt. Each names a device of 0.3 µA or less.
At the peak, three rules that copy a restless reading to three buildings never fired for their last readings, in over four minutes without load.

**Cause.** Not traced, and no fix was tried, for lack of time. Pacing is the likely cause, as in [starved-gateway-locks-a-rule-out](starved-gateway-locks-a-rule-out.md), and the peak's case may have another.

**Shrunk.** Seed 9605893 fails with all of its faults taken out, in 9 of 16 streams of losses. So the cause is the restless reading and the rivals for the frugal device.
A restless reading and a failover, with no rival, failed in none of 12.

## How it was mended

A sentence made the rule's trigger pause for all of its length, so no news could end it, and nothing was recorded. With [the breaker](../../decisions/devices/breaker.md) the rule goes on making attempts, which probe the culprit and wake nobody.
`ShrunkSeedsTest` holds in all 80 streams. That shows a commit or an explicit failure: a device of 0.3 µA that has had its hour's waste still turns the rule away with `budget`, as the table demands. The peak's case was not run again.
