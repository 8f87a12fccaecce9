# A change at the panel after an unread restart is written over

**Found by.** `rouse soak --wired`, at the seed 84002272.

**Showed.** A drive restarted while its gateway was down, and a person then set its speed. The gateway read the restart and the speed together, and wrote its command.

**Cause.** After a restart that a `signal` shows, whatever the register has counts as the drive's own default.

**Open.** Rouse does not know a drive's defaults, so it cannot tell one from a person's value. It raises no alarm.

**Test.** `TakingBackTest.aSpeedThatIsSetAtThePanelAfterARestartThatIsStillUnreadIsLeftAlone`, an expected failure.
