# Another gateway's stamp passed as fresh

**Found by.** The review of 0.2.0. The author of its fix found the case after a boot.

**Showed.** After a backup took over, a rule committed on a report that was 5 s late.

**Cause.** A stamp names no clock. Clocks are set hours apart by their epochs, but a new epoch can bring two close, and a frame that is late by their difference looks fresh.

**Fix.** A device forgets its clock when it hears another epoch. So a gateway believes a device's stamps only from the first frame that answers its own welcome, or a prepare that no other gateway had. This needs no new firmware.

That left a device which boots afterwards. It has forgotten the epoch, so it takes a late brief from the old gateway, and stamps by that clock again. A test showed a commit on such a vote, 4 s late. Now the firmware stamps nothing after a boot until it hears that a newer sample is logged, which a former gateway's frame cannot say.

Firmware of 0.2.0 cannot do that, so for protocol 2 the gateway's proof lasts only while it can rule a boot out. A boot takes a sample number and is reported until it is logged. So the gateway
must have heard every sample since the device answered it, and the frame must hide none: its last sample is from since the boot or, if it has none, it directly follows a frame that hid nothing.
Believing no stamp of protocol 2 would have been simpler, but every firing would then need prepares until the last device had new firmware.

**Cost.** After a gateway starts or takes over, each device is sent one prepare before its offers count again. A device of protocol 2 is also sent one after each boot, and when its ready follows a lost frame.

**Tests.** `LateReadyTest`, `StampOriginTest`.
