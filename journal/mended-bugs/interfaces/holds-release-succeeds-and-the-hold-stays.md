# `holds --release` reported a release that was left out as done

**Found** in a trial of 0.5.0 on real processes.

**Showed.** On a device that was out of service with `--leave-out`, it printed "Released 1 of the 1 hold" and exited with 0. The hold stayed in force.

**Cause.** `HoldsCommand.release` counts commits, and ignores the op's `left_out`.

**Fix.** A release that is left out is not counted, so the command exits with 1. Its line says that the hold stays until the device returns. The BACnet server was once seen to acknowledge such a release too, and has not been changed.

**Cost.** None.

**Test.** `HoldsReleaseTest`.
