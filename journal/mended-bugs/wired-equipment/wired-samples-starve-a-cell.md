# Wired sensors used up their cell's ration of samples

**Found by.** A tester of the clients and connectors, on real processes.

**Showed.** Beside 100 meters, a quiet fan's `safety` rule did not fire for a minute after an outage. Beside 80 larger ones it never did, and half the meters' readings stood still.

**Cause.** A shard takes 400 samples a second of a cell, and drops the rest in order of arrival. Each wired device sent its whole backlog again every second, so the same ones always came too late.

**Fix.** `SamplePacer` keeps a gateway's equipment to 360 a second. Each device has an equal share, and may use what others leave. Samples that a vote or an acknowledgement follows go at once. A backlog is sent again only after a second in which the log took none of it.

**Cost.** A cell with between 360 and 400 wired samples a second now falls behind. A sample that is lost may be repeated a second later than before.

**Test.** `WiredMetersTest`.
