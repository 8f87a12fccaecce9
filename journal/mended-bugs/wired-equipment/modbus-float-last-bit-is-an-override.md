# Rounding was an override, and blocked a safety stop

**Showed.** 21.3 read back as 21.300001. A setpoint that the drive rounded and a register that cleared itself did the same.

**Cause.** A reading had to equal the command exactly.

**Fix.** A reading within a float's rounding, one step of a scaled number or the site's `tolerance` always shows the command. A coarser rounding counts only just after the gateway's own write, and is then remembered exactly, on disk and in the log, so that as small a change later is still an override. One band for all times was ruled out, since 1150 and 1151 are stop and run in a common control word. For the same reason a plain integer that has not moved is never rounded. A register that clears itself cannot be told from one that ignores writes, so the site marks it `write_only`.

**Tests.** `ReadBackTest`, `ModbusPortTest.roundingIsInTheLastPlaceAndSmallAndNeverAControlWordThatStayed`.
