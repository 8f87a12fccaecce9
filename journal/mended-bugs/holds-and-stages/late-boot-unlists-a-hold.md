# A boot that was logged late took a live brief hold off the lists

**Found** by reading `DeviceFacts.interruptHolds`, and shown in simulation. A fan with 40 unreported readings lost power, and then got a brief hold. The acknowledgement passed the boot, which waited in the backlog.
The shard took the boot for the end of that hold, which drove the output for 50 s.

**Fix.** If a brief hold may have been acknowledged after a boot's date, the boot keeps the device's brief holds (`HoldsAfterBoots`, cluster version 5). The device reports those that did end.
A boot that waited for room now has its true date. Logging each acknowledgement's time was passed over, since it costs a fact for each hold.

**Cost.** A hold that the boot ended stays listed until that report. Older firmware may never send one, so there only a leader that saw the later acknowledgement keeps the holds. It also dates a boot late if its backlog is full, and the bug then remains.

**Test.** `HoldAfterPowerCutTest`, where 4 of 6 cases failed.
