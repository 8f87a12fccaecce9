# An emulated chip fell silent for good

**Showed.** In `checks/chip/test_live.py`, on a busy machine, one chip stopped answering and never came back. It did so in one run of CI and in five of twelve longer runs.

**Wrong guesses.** A lost interrupt, a frame count used twice after a boot, and an erase that waited for the radio. The silent emulator was still reading its serial line.

**Cause.** Each chip's own thread handed its frames to the simulated air, whose agenda belongs to one thread. A step was lost, so the chip was never told that its frame had left, and its firmware sends one batch at a time.
The fault was in `rouse chips`, and not in the firmware.

**Mended.** `DevicesShell.admit` passes each frame to the air's loop. Eight such longer runs then passed, side by side.
