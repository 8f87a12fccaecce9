# A slot that lesser work has filled refuses a `safety` put

**Found** by reading.

**Shows.** `comfort` puts 64 tuples in a slot. A `safety` transaction that puts one more aborts, with its commands.

**Cause,** by reading. `DeviceRoom` keeps bytes for `safety`, but none of a slot's 64 tuples. By reading, lesser events can still fill a device's bytes, and a device that 0.5.0 let fill stays full.

**Test.** `DeviceRoomTest#lesserWorkLeavesSafetyRoomInASlot`, expected to fail.
