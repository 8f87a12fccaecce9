# A restarted gateway starts a stopped fan again

**Found by.** An independent test of the fixes to equipment, on real processes with mock equipment.

**Showed.** A fan with slow feedback accepted 60, and its gateway was killed 2 s later. Somebody stopped the fan at its panel. The gateway returned and wrote 60 again. 0.4.0 does the same.

**Cause.** That a write was accepted reaches the disk only at its read-back, or [at a silence](modbus-restarts-a-fan-stopped-in-silence.md). After a restart before either, the old value looks like a lost write.

**Fix.** The gateway's file notes a write as soon as it is accepted. A restart brings back the wait for its read-back, which counts from the first reading. Any other value after that is an override. Storing the write as what stands was passed over: after a quick restart, feedback that is still on its way would be an override.

**Cost.** One more sync for each accepted write. The file has a new field, which 0.4.0 ignores.

**[Still open](unsaved-write-restarts-a-stopped-fan.md).** A gateway that dies before the answer is on its disk, or that loses its disk before the read-back, cannot tell a write that was never sent from one that was made and undone. It makes the write, as after [a lost answer](modbus-restarts-a-fan-stopped-in-silence.md).

**Test.** `OverrideTest.aStopWhileTheGatewayIsDownAfterAnAcceptedWriteIsNotUndone`, and the case of this name in `checks/bugs`.
