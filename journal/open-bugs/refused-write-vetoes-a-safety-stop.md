# One refused write vetoes a safety stop of another output

**Found by.** A trial of BACnet equipment. It is the same on Modbus.

**Shows.** A drive runs, and refuses a new speed. The whole device shows `fault`, and a `safety` put of 0 to its `run` point aborts. The drive runs on until it takes the speed.

**Cause.** `Driver.fitness` is one condition for all of a device's points, and a faulty device votes for nothing. Behind that, `Commits` takes parts one at a time, so the stop would wait for the refused line even with a vote.

**Weighed, not built.** A part can already pass one that another BACnet writer holds up, by rank. A `safety` part of stops could pass a refused line in the same way. But the refused part may have later lines, such as a start of the very output that was stopped, and those would have to be dropped with an alarm first. Only the lines that an interlock withholds can be dropped today. No fix was tried.

**Still open.** `NeighbouringPointsTest` has the expected failure.
