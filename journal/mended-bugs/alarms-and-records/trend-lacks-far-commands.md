# A trend lacked two commands from another building

**Found by.** The independent check, once, on a starved machine.

**Showed.** A device carried out three commands, and lost power 0.2 s later. Its trend had only the last, and called itself whole.

**Cause.** The failover beside it was a wrong guess. That run's files have all three samples, at 15.2 s, under a gap from 15.0 s. A gap began one tick after the last commit's time, but a command's row has its entry's time, and the busy leader made the entry over 0.3 s later.

**Fix.** The recorder keeps the tick that it gave each device's last command, also in the snapshot, and a gap begins after that. A command that is logged between a boot and the news of it shows too.

**Cost.** One number for each device in a snapshot.

**Test.** `TrendRecorderTest.aPowerCutsGapBeginsAfterAFarCommandWhoseEntryWasLate`.
