# A device's power cut hid its last commands

**Problem.** The independent check's `trends-are-whole` failed in its first run, with seed 73101. After a process of devices was killed for 2 s, their outputs' trends
showed a gap of about 19 s, and lacked 265 commands that the devices had carried out.

**Cause.** A gap is recorded in hindsight, from the log's last word of the device. That was its last sample or logged heartbeat, which may lag by a quarter of the heartbeat's period.
A commit counted for nothing, although the device had voted for it. `SeededTrendsTest` cut only a sensor's power.

**Mend.** The gap of a boot or a silence begins after the last commit that changed the device. The state already had that time, so every member works out the same gap.

| set aside | why |
|---|---|
| Remembering the last commit in the recorder | A member that started from a snapshot would record a longer gap than the others. |
| Letting a command end a gap as the trend is read | A stored row does not say whether a commit or an edit brought it. |

**Left.** A device may lose power between its vote and the commit. Its gap then begins late by that time, but is never left out.

**A wrong guess** was that the gap began as the device joined and ended with the first edit, since both times fitted. The stored samples showed the hindsight.
