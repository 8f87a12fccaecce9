# Another gateway's stamp passed as fresh

**Showed.** After a backup took over, a rule committed on a report that was 5 s late.

**Cause.** A stamp names no clock. Clocks are set hours apart by their epochs, but a new epoch can bring two close, and a frame that is late by their difference looks fresh.

**Fix.** A device forgets its clock when it hears another epoch. So a gateway believes a device's stamps only from the first frame that answers its own welcome, or a prepare that no other gateway had. This needs no new firmware. It still leaves a device that, after that, takes a late brief from the old gateway, with the same coincidence of clocks and a second late frame. Only a stamp that names its epoch would close that.

**Cost.** After a gateway starts or takes over, each device is sent one prepare before its offers count again.

**Tests.** `LateReadyTest`.
