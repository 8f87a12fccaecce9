# A momentary command was given again

**Found** by an independent test on real processes. One `put` released a door three times: at its commit, when a later hold ended, and when the device restarted.

**Cause.** The command stayed the base value, and the firmware did not know that the point was momentary.

**Fix.** The firmware knows it. When the last hold ends, or a boot finds the output elsewhere, it drives the initial value. A `put` in the same part as the release is still given.
Having the shard put the initial value after each command was passed over, since it doubles the radio's work and leaves a gap between the two.

**Cost.** It needs new firmware. A `put` under a hold is never given. Nor is one whose device loses power between writing it to flash and driving the output, since a boot
cannot tell that from one that was given.

**Tests.** `MomentaryCommandTest` for holds, and `checks/bugs/run momentary-command-is-given-again` for the restart. The check `priority-array` demanded the repeat, and now reports it.
