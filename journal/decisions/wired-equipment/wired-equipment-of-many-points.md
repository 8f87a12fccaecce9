# Wired equipment with 2,000 points

A device had at most 32 points, and one real air handler has 234. The gateway runs the firmware's own logic for wired equipment, so the limit came from a radio board's 8 KiB of RAM and 32 KiB of flash.

| option | why not, or why |
|---|---|
| Map a controller to many devices of 32 points | It works today, but each part has its own health and override, and rules have to know the split. |
| A second memory and journal for the wire | The commit logic would exist twice. |
| **Lend the device the room of one board for each 32 points** | The pool, the backlog and the flash all grow by one factor, so the argument that a checkpoint fits its slot still holds. Equipment of 32 points or fewer keeps its files. |

Only the last was built. Four things assumed a small device:

- A checkpoint's length had two bytes, and a record's at most two. A checkpoint was also written 32 bytes at a time, each a sync on a disk.
- A nameplate names a permutation of the points, which for 2,000 has over 5,000 digits. Large equipment has its points sorted by name instead. The first try capped the factorial, and forgot that
  the firmware's revision is stored above it. The revision was then read as a permutation, and 4 of 2,000 points vanished. The test with 2,000 points found that.
- An initial tuple's id is its point's index, and from 256 on that is also the id of the first part's first line. Those part numbers are now skipped.
- Coordinators and gateways of 0.3.0 have none of this, so `many_points` in the plan keeps such equipment from them.

**Measured,** once, on real processes against pymodbus on a busy machine: 200 actuators and 1,800 sensors had joined, been written and reported 17 s after the gateway's start, and a `safety` write took 0.13 to 0.20 s.

**What still grows with the size.** Each write stores and logs the state of all the device's actuators, so the first join costs their square: 600 took 10 s of processor time in simulation, with three coordinators in the process. Nearly half of that was the codec
encoding a value to compare it with itself, which it no longer does. A gateway's 360 samples a second are unchanged, so restless sensors need a `deadband`.
