# A lost notice of a change raised a false alarm (mended)

**Showed.** A BACnet sensor went over a limit for 3 s, and the notice of its return was lost. The limit's delay was 5 s, and the alarm was raised.

**Cause.** A subscribed sensor was read only every 10 s. The shard asked after the device, and any answer counted as word of all its points.

| option | why not, or why |
|---|---|
| Read the point when the delay is over | The reading is normal, but is dated after the delay, so the alarm is raised as returned. Nothing tells when it came back. A lost notice of the start is not helped either. |
| Put a flag in the plan | Stored sites would lack it until their next edit. |
| **Poll every sensor that has a limit** | It is then as well known as a Modbus register. |

**Fix.** The roster names the BACnet sensors that have limits, and the gateway polls them once a second. Notices still bring a change sooner. Nothing new is logged.

**Cost.** One request a second for each batch of sensors that has such a point. A gateway of 0.4.1 ignores the list.

**Test.** `LostNoticesTest`.
