# A change at the panel after an unread restart is written over

**Found by.** `rouse soak --wired`, at the seed 84002272.

**Showed.** A drive restarted while its gateway was down, and a person then set its speed. The gateway read the restart and the speed together, and wrote its command.

**Cause.** After a restart that a `signal` shows, whatever the register has counts as the drive's own default.

**Open.** Rouse does not know a drive's defaults, so it cannot tell one from a person's value. It raises no alarm.
A drive that starts at 20, and one that starts at 0 and is then set to 20, answer every request alike. The first must be written its command, and the second must not.
Presuming an override at any value but 0 was passed over, untried: a power cut of a drive and its gateway would then leave each drive with such a default waiting for a hand-back, and refusing a `safety` start.
A site that prefers that wait leaves out the `signal`.

**Test.** `TakingBackTest.aSpeedThatIsSetAtThePanelAfterARestartThatIsStillUnreadIsLeftAlone`, an expected failure.
