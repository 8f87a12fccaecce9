# Commands went to a BACnet controller that had taken the address

**Found by** a trial of 0.5.0 on real processes.

**Showed.** It took the address between two polls. The gateway wrote the fan's commands to it, and they showed `applied`.

**Cause.** The Device object was checked only at first, and after a lost request.

**Fix.** Every reading asks for it too, in the same request where the controller reads many. So does a request before each write. BACnet has no conditional write, so a swap within that one round trip still gets one write. It is never shown as applied, since the read-back names the device.

**Cost.** 16 bytes in each answer, one round trip before each write, and one more request for each point of a controller that reads one property at a time.

**Test.** `BacnetPlantTest.aControllerThatTakesTheAddressUnnoticedIsSentNothing`.
