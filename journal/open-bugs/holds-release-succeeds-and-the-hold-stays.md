# `holds --release` reported a release that was left out as done

**Found** in a trial of 0.5.0 on real processes.

**Shows.** On a device that was out of service with `--leave-out`, it printed "Released 1 of the 1 hold" and exited with 0. The hold stayed in force.

**Cause,** by reading. `HoldsCommand.release` counts commits, and ignores the op's `left_out`.

**Test.** `HoldsReleaseTest`, expected to fail.
