# The end of a hold starts a pump against a valve that has lost power

**Found by.** An independent test of the fixes to equipment, on real processes with mock equipment.

**Showed.** A timed hold kept a pump at 0 over a base value of 80. A power cut cleared its drive and its valve, and the valve stayed away. When the hold ended, the pump was written 80.

**Cause.** Only the command in force at a restart is [judged by its interlocks](bug-restarted-pump-runs-against-its-valve.md), and 0 is safe. Afterward a silent valve counts as standing where it was last seen.

**Open.** Judging every command that lay under a hold at a restart would make the ends of holds wait for the coordinators, which they must not. The gateway would have to know which values its interlocks forbid.

**Test.** `LostCommandsTest.aPumpThatWasHeldOffThroughThePowerCutWaitsForItsValve`, an expected failure.
