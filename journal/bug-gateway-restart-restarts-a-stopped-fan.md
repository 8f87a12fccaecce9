# A restarted gateway starts a stopped fan again

**Found by.** An independent test of the fixes to equipment, on real processes with mock equipment.

**Showed.** A fan with slow feedback accepted 60, and its gateway was killed 2 s later. Somebody stopped the fan at its panel. The gateway returned and wrote 60 again. 0.4.0 does the same.

**Cause.** That a write was accepted reaches the disk only at its read-back, or [at a silence](bug-modbus-restarts-a-fan-stopped-in-silence.md). After a restart before either, the old value looks like a lost write.

**Still open.** No fix has been tried. Storing every accepted write as what was left in the register is not enough: after a quick restart, feedback that is still on its way would be an override. The record must also bring back the wait for the read-back.

**Test.** The case of this name in `checks/bugs` is expected to show it.
