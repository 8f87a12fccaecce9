# A restore opened a damper before its fan

**Found** by an independent test on real processes. A backup was taken while a damper waited for a dead fan. After its restore, `resume` opened the damper.

**Cause.** A backup showed waiting stages as done, and kept nothing else of them.

**Fix.** The image also has the real staged parts and deliveries, and the devices as they were. A restore takes the waiting writes back, and the stages go on in their order. A part that was sent
is over only once its device has taken a snapshot. Leaving the waiting writes out of the saved bags was passed over, since programs that read a backup would then see half a commit.
A waiting `momentary` command or brief hold is dropped with an alarm, as it may have been given after the backup.

**Cost.** Such a backup needs cluster version 5. One from an earlier version has lost its stages, and restores as before.

**Tests.** `RestoredPartsTest#aStageGoesOnWaitingForTheOneBeforeIt`. Two older tests expected the waiting parts to be done or `dropped`, and now expect them to wait.
