# A late frame of an earlier life hid a wiped device

**Found by** soak seed 31103949, as `no-progress`. A device with no wake-up receiver was wiped, and joined through the backup. The first gateway took the cell back, and never reached it again.

**Cause.** That gateway then read frames from before the wipe, and spoke with [their mark](../../decisions/radio/marked-lives.md), which the device no longer took. A quarter of a silent device's probes are unmarked for this case.
But the textbook protocol, which the seed drew, counts no try of a search for windows as unanswered, so the device never became silent.

**Fix.** Probes are also sent unmarked in turn while the last frame was of an earlier incarnation. That rests on what was heard, and not on how a protocol counts tries.

**Test.** `JoinHandshakeTest.lateFramesOfAnEarlierLifeDoNotHideADeviceThatHearsNoCalls`. Before the fix it failed with the textbook protocol only.
