# Another gateway's stamp passed as fresh

**Showed.** After a backup took over, a rule committed on a report that was 5 s late.

**Cause.** A stamp names no clock. Clocks are set hours apart by their epochs, but a new epoch can bring two close, and a frame that is late by their difference looks fresh.

**Fix.** A device forgets its clock when it hears another epoch. So a gateway believes a device's stamps only from the first frame that answers its own welcome, or a prepare that no other gateway had. This needs no new firmware.

That left a device which boots afterwards. It has forgotten the epoch, so it takes a late brief from the old gateway, and stamps by that clock again. A test showed a commit on such a vote, 4 s late. Now the firmware stamps nothing after a boot until it hears that a newer sample is logged, which a former gateway's frame cannot say. Firmware of 0.2.0 keeps this narrow case: it needs the coincidence of clocks, a boot and two late frames.

**Cost.** After a gateway starts or takes over, each device is sent one prepare before its offers count again.

**Tests.** `LateReadyTest`.
