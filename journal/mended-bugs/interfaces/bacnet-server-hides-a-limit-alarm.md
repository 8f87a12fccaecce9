# The BACnet server hid a limit alarm

**Found by.** An independent test of the connectors, on real processes.

**Showed.** A vaccine fridge at 12 had a `critical` alarm, and its object was not `in-alarm`.

**Cause.** Alarms were looked up by a subject that equals the device's name. A limit's is `fridge:h/fridge`.

**Fix.** The device is what follows the subject's last colon, for the flags and for subscribers. That also covers a template's rule for one device.

**Cost.** None.

**Test.** `SiteDeviceServerTest.aLimitAlarmPutsItsDeviceInAlarmAndSubscribersAreTold`.
