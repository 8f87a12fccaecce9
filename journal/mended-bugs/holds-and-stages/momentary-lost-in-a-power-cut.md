# A `momentary` command that a power cut took showed `applied`

**Found by** a trial of 0.5.0 on real processes.

**Showed.** A door lost power between the flash write and its output. It was never released, and the next stage ran.

**Cause.** A boot gives no momentary command again, and acknowledged the part as any other.

**Fix.** A momentary command in the last record of flash is in doubt at a boot. The device reports it as dropped, in the item that timed parts already use, and its `over` stops short of it. After acting it writes one more record, so that the doubt lasts only for that write.

**Cost.** It needs new firmware, and one more small flash write for each momentary command.

**Test.** `MomentaryTest`.
