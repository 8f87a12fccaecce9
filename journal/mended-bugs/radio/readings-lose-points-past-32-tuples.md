# A device with many tuples was listed with old ones

**Showed.** MQTT's retained reading was old, and lacked points.

**Cause.** The list of devices kept the oldest 32 tuples of each.

**Fix.** It keeps the newest of every point, and then the newest others up to 32.

**Cost.** None measured.

**Tests.** `DeviceViewsTest`.
