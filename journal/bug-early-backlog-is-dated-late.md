# A backlog from before a gateway's start is dated late

**Found by** a review, by reading.

**Showed.** On real processes, a fridge was too warm for 20 s while its gateway was down. The bridge then delivered its reports with their times, and a limit with a delay of 10 s raised no alarm.

**Cause.** Sample times never go back, and the gateway's start is a sample. So all the reports are dated at that start.

**Open.** No fix has been tried. The gateway would have to number its start only with the first report, and date it so, which needs a device clock that reaches back before the process.
After a reconnection the device must also stay `silent` until it reports, since a backlog can come at any time.

**Tests.** The case of this name, as an expected failure.
