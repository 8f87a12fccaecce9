# A change at the panel after an unread restart was written over (mended)

**Found by.** `rouse soak --wired`, at the seed 84002272.

**Showed.** A drive restarted while its gateway was down, and a person then set its speed. The gateway read the restart and the speed together, and wrote its command.

**Cause.** After a restart that a `signal` shows, whatever the register had counted as the drive's own default.

**Fix.** The site declares that default as `restart_value`, which is 0 unless given. The first reading after a restart must be that, or a value that Rouse wrote. Anything else is a presumed override, so a `safety` stop still gets past a drive whose default was not declared.
The gateway's file says which points are still unread, since the signal and the register may take separate requests.

**Cost.** A drive that restarts at another value needs a hand-back until the site says so.

**Limit.** A drive that restarts at 0, and one that is then also stopped at its panel, answer every request alike. Mapping a `signal` asks for both to be written.

**Tests.** `TakingBackTest.aSpeedThatIsSetAtThePanelAfterARestartThatIsStillUnreadIsLeftAlone` and the three after it.
